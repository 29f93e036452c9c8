#!/usr/bin/python3
"""An insert waits without limit for an idle transaction whose DELETE matched nothing. On PostgreSQL it does not wait.

If that transaction is waiting for a connection from a pool that such inserts fill, the application hangs.

Cause: a DELETE locks all that it searches for writing, and Claim::only_guards_a_read (crates/transaction/src/locks/mod.rs) cannot tell
that from a row that it has deleted. So the wait is not among those that are refused after 20 s.
"""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster() as c:
    url = c.create("shop")
    sql(url, "CREATE TABLE t (id int PRIMARY KEY, x int)")
    with connect(url) as idle, connect(url) as other:
        idle.execute("BEGIN"), idle.execute("DELETE FROM t WHERE x = 1")
        other.execute("BEGIN"), other.execute("SET LOCAL lock_timeout = '25s'")
        state = None
        try:
            other.execute("INSERT INTO t VALUES (1, 0)")
        except psycopg.OperationalError as error:
            state = error.sqlstate
        other.execute("ROLLBACK"), idle.execute("ROLLBACK")
    verdict(state == "55P03", f"the insert ended with {state}")
