#!/usr/bin/python3
"""`normalize` takes a node of 512 MiB to over 1 GiB, and IS NORMALIZED goes on for ten seconds past its statement_timeout. Text that a code page cannot
hold takes the node to between 680 and 920 MiB before it gets 22P05: in `convert_to`, in a result under `client_encoding`, and in COPY TO with ENCODING.

Promise: O5 and O6; docs/shares.md, none "takes it past its memory by a tenth". S6, a timeout takes effect "normally within milliseconds".
Cause: each makes several times its input in one call of a library, with no checkpoint and nothing reserved.
- NFKC and NFKD make 33 bytes of the three of U+FDFA, and the size is tested afterwards (query/function/src/library/newer.rs:113).
- The web's encoder goes on past a character that it lacks, and writes `&#1046;` for each, into a buffer that doubles (base/value/src/encoding.rs:81).

The controls are the same statements on text of as many bytes that does not grow.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _busy import *

MEMORY = 512
CASES = {
    "normalize": ("SELECT length(normalize(repeat(U&'\\{}', 30000000), NFKD))", "4E00", "FDFA"),
    "convert_to": ("SELECT length(convert_to(repeat(U&'\\{}', 55000000), 'WIN1252'))", "00E9", "0416"),
    "client_encoding": ("SET client_encoding = 'WIN1252'; SELECT repeat(U&'\\{}', 55000000)", "00E9", "0416"),
}
found = {}
for name, (text, harmless, growing) in CASES.items():
    with Host(cores=2, memory=MEMORY) as c:
        url = c.tenant("shop")
        print(f"{name}, control: {timed(url, text.format(harmless), 40, '30s')}; {max(c.peaks)} MiB")
        assert max(c.peaks) < MEMORY * 1.1
        print(f"{name}: {timed(url, text.format(growing), 40, '30s')}; {max(c.peaks)} MiB; ended: {c.ended()}, killed: {c.killed}", flush=True)
        if max(c.peaks) > MEMORY * 1.25 or c.ended():
            found[name] = max(c.peaks)
verdict(bool(found), f"nodes of {MEMORY} MiB reached, in MiB: {found}")
