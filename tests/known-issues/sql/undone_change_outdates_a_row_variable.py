#!/usr/bin/python3
"""A row variable gets 0A000 for a column that was dropped and added again in an exception block, though that was rolled back.

Cause: the name is taken from the variable's row at once, and nothing gives it back (query/sql/src/routine/renamed_fields.rs).
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _recovery import *

BLOCK = "DO $$DECLARE r t; BEGIN SELECT * INTO r FROM t; BEGIN ALTER TABLE t DROP a; {} RAISE 'no'; EXCEPTION WHEN others THEN END; ASSERT r.a = 10; END$$"

with Cluster(*SMALL) as c:
    url = c.create("app")
    sql(url, "CREATE TABLE t (id int, a int); INSERT INTO t VALUES (1, 10)")
    assert outcome(url, BLOCK.format("")) == "DO", "the control"
    seen = outcome(url, BLOCK.format("ALTER TABLE t ADD a int;"))
verdict(seen != "DO", f"the block gave {seen}")
