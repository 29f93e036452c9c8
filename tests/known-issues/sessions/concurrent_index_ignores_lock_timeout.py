#!/usr/bin/python3
"""CREATE INDEX CONCURRENTLY waits for an open transaction for as long as that lasts, whatever `lock_timeout` is.

PostgreSQL 15 gives 55P03 once it has waited that long for any one transaction. `statement_timeout` and a cancel request do end it.

Cause: so as to hold nobody up, it never waits in a lock's queue for more than a moment, and tries again (sql/src/ddl/concurrently.rs). It does
not learn who was in its way, or whether anyone was, so it cannot tell one long transaction from many short ones, where PostgreSQL succeeds.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster() as c:
    url = c.create("shop")
    sql(url, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)")
    holder, indexer = connect(url), connect(url)
    holder.execute("BEGIN; UPDATE t SET v = 2")
    indexer.execute("SET lock_timeout = '1s'; SET statement_timeout = '6s'")
    try:
        state = indexer.execute("CREATE INDEX CONCURRENTLY ON t (v)").statusmessage
    except psycopg.OperationalError as error:
        state = error.sqlstate
    verdict(state == "57014", f"with a lock_timeout of 1 s and a statement_timeout of 6 s, it ended in {state}")
