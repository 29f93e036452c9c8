#!/usr/bin/python3
"""Two nodes lose power while each adds two large records to its store's manifest, and only the second reaches the disk. Both halt for damage.

The script appends what such a cut would leave: blank sectors, and a copy of the longest record.
Cause: journal/bugs/torn-manifest-was-taken-for-damage.md. With the argument `control` no record follows the blank sectors.
"""
from _disks import *

HEADER_BYTES = 7


def longest_record(manifest):
    end = HEADER_BYTES + int.from_bytes(manifest[4:6], "little")
    return max(manifest[:end], longest_record(manifest[end:]), key=len) if manifest else b""


with Lab(*SMALL) as c:
    url = c.door(c.create("shop"), 2)
    must(url, "CREATE TABLE t AS SELECT 1 AS n")
    c.kill(0, 1)
    for index in 0, 1:
        store = c.disk(index) / "store"
        manifest = store / (store / "CURRENT").read_text().strip()
        flushed = manifest.read_bytes()
        manifest.write_bytes(flushed + bytes(512 + -len(flushed) % 512) + (b"" if CONTROL else longest_record(flushed)))
        c("local", "start", "--dir", c.dir, "--node", index, check=False, timeout=5)
    answer = ask(url, "SELECT n FROM t", 10)
    halted = [index for index in (0, 1) if "damaged" in (c.dir / f"node-{index}.log").read_text()]
    verdict(bool(halted), f"nodes {halted} took their disks for damaged, and a read got {answer}")
