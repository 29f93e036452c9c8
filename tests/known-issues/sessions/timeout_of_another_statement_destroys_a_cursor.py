#!/usr/bin/python3
"""A write under a savepoint is cancelled, and a cursor that was declared before the savepoint is gone: its next FETCH gets 55000.

Cause: before a write, `finish_portals` takes each cursor out of the transaction to read it to its end (backend/src/rows.rs).
If the statement is stopped while that waits for a lock, the cursor is never put back.
Controls: PostgreSQL, and the same without a writer to wait for.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *


def ask(connection, statement):
    try:
        result = connection.execute(statement)
        return result.fetchall() if result.description else result.statusmessage
    except psycopg.Error as error:
        return error.sqlstate or "lost"


def fetched(url, has_writer):
    sql(url, "DROP TABLE IF EXISTS t, log; CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0); CREATE TABLE log (note text)")
    with connect(url) as a, connect(url) as b:
        b.execute("BEGIN; UPDATE t SET n = 1" if has_writer else "BEGIN")
        a.execute("BEGIN; INSERT INTO log VALUES ('begun'); DECLARE c CURSOR FOR TABLE t; SET LOCAL statement_timeout = '1s'; SAVEPOINT s")
        assert ask(a, "INSERT INTO log SELECT pg_sleep(5)") == "57014"
        a.execute("ROLLBACK TO s"), b.execute("ROLLBACK")
        return ask(a, "FETCH ALL c")


with Cluster("--nodes", 1) as c, postgres() as peer:
    url = c.create("app", tps=100)
    assert fetched(peer, True) == fetched(url, False) == [(1, 0)]
    answer = fetched(url, True)
verdict(answer != [(1, 0)], f"after ROLLBACK TO, the cursor answers {answer}")
