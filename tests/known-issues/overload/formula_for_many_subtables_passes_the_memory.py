#!/usr/bin/python3
"""One change of a table with 1,000 subtables takes a node of 512 MiB to over 2 GiB, which on a real machine ends it. It is enough to add a check,
a partial index or a trigger whose text is long: the node needs that text's size for each subtable. A check with a list of 20,000 codes takes it to 620 MiB.

Promise: O5 and O6; docs/shares.md, "All memory is charged ... is stopped at once", and none "takes it past its memory by a tenth".
Cause: the editor copies the formula to each subtable, with no checkpoint in the loop and nothing reserved (query/sql/src/ddl/inheritance.rs:330, and
`inherit_index` and `inherit_trigger` beside it). The schema's limit of 16 MiB is only tested afterwards (ddl/editor.rs:496).

The controls are the same statements with a short text.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _busy import *

SUBTABLES, MEMORY = 1000, 512
CASES = {
    "check": "ALTER TABLE p ADD CHECK (v <> '{}')",
    "index": "CREATE INDEX ON p (id) WHERE v <> '{}'",
    "trigger": "CREATE OR REPLACE TRIGGER g BEFORE INSERT ON p FOR EACH ROW EXECUTE FUNCTION f('{}')",
}
found = {}
for name, text in CASES.items():
    with Host(cores=2, memory=MEMORY) as c:
        url = c.tenant("shop")
        sql(url, "CREATE TABLE p (id int, v text) PARTITION BY LIST (id); CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'")
        for first in range(0, SUBTABLES, 100):
            sql(url, "; ".join(f"CREATE TABLE p{at} PARTITION OF p FOR VALUES IN ({at})" for at in range(first, first + 100)))
        print(f"{name}, control: {sql(url, text.format('x'))}; {max(c.peaks)} MiB")
        assert max(c.peaks) < MEMORY
        print(f"{name}: {timed(url, text.format('x' * 2_000_000), 40, '30s')}; {max(c.peaks)} MiB; ended: {c.ended()}, killed: {c.killed}", flush=True)
        if max(c.peaks) > MEMORY * 1.25 or c.ended():
            found[name] = max(c.peaks)
verdict(bool(found), f"nodes of {MEMORY} MiB reached, in MiB: {found}")
