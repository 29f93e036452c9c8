#!/usr/bin/python3
"""In a block, a cursor WITH HOLD whose STABLE function calls `nextval` draws its values when it is declared.

Cause: such a cursor is read at once (`declare`, in gateway/src/statements/portal.rs). Control: the same without HOLD.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *


def fetched(url, hold):
    with connect(url) as client:
        client.execute(f"ALTER SEQUENCE ids RESTART; COMMIT; BEGIN; DECLARE c CURSOR {hold} HOLD FOR SELECT next_id(); SELECT nextval('ids')")
        return client.execute("FETCH c").fetchone()[0]


with Cluster("--nodes", 1) as c:
    url = c.create("app", tps=100)
    sql(url, "CREATE SEQUENCE ids; CREATE FUNCTION next_id() RETURNS bigint STABLE LANGUAGE sql AS $$SELECT nextval('ids')$$")
    assert fetched(url, "WITHOUT") == 2
    value = fetched(url, "WITH")
verdict(value != 2, f"the cursor gives {value}, and PostgreSQL 2")
