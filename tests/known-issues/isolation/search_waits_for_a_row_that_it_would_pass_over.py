#!/usr/bin/python3
"""A DELETE that matches nothing waits without limit for an idle transaction that has changed another row. On PostgreSQL it does not wait.

If that transaction is waiting for a connection from a pool that such statements fill, the application hangs.

Cause: a DELETE locks all that it searches before it tests a row, so the lock table cannot tell whether it would pick that one. If it would,
PostgreSQL waits too, so the wait is not among those that are refused after 20 s (crates/transaction/src/locks/searches.rs). Nor is one for
the searches of a transaction that has too many locks to list its writes, nor any search of a split tenant, which may pick a row at another partition.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster() as c:
    url = c.create("shop")
    sql(url, "CREATE TABLE t (id int PRIMARY KEY, x int); INSERT INTO t VALUES (1, 0)")
    with connect(url) as idle, connect(url) as other:
        idle.execute("BEGIN"), idle.execute("UPDATE t SET x = 1 WHERE id = 1")
        other.execute("BEGIN"), other.execute("SET LOCAL lock_timeout = '25s'")
        state = None
        try:
            other.execute("DELETE FROM t WHERE x = 2")
        except psycopg.OperationalError as error:
            state = error.sqlstate
        other.execute("ROLLBACK"), idle.execute("ROLLBACK")
    verdict(state == "55P03", f"the delete ended with {state}")
