#!/usr/bin/python3
"""DDL under a savepoint is cancelled, and an older cursor that calls a function is gone: its next FETCH gets 55000.

Cause: such a cursor is read to its end first (`finish_portals`, in backend/src/rows.rs), and a cancel drops it in mid-row.
So is each beyond the fourth before a write. Control: the same without a writer to wait for.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _compare import ask


def fetched(url, has_writer):
    with connect(url) as a, connect(url) as b:
        b.execute("BEGIN; UPDATE t SET n = 1" if has_writer else "BEGIN")
        a.execute("BEGIN; INSERT INTO log VALUES ('begun'); DECLARE c CURSOR FOR SELECT same(n) FROM t; SAVEPOINT s; SET LOCAL statement_timeout = '1s'")
        assert ask(a, "CREATE TABLE slow AS SELECT 1 FROM pg_sleep(60)") == "57014"
        a.execute("ROLLBACK TO s"), b.execute("ROLLBACK")
        return ask(a, "FETCH ALL c")


with Cluster("--nodes", 1) as c:
    url = c.create("app", tps=100)
    sql(url, "CREATE TABLE t AS SELECT 0 AS n; CREATE TABLE log (note text); CREATE FUNCTION same(int) RETURNS int STABLE RETURN $1")
    assert fetched(url, False) == [(0,)]
    answer = fetched(url, True)
verdict(answer != [(0,)], f"after ROLLBACK TO, the cursor answers {answer}")
