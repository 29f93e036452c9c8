#!/usr/bin/python3
"""An UPDATE of two keys gets 40001 behind an idle transaction that has changed the second, if the first has no row. On PostgreSQL it waits, and commits.

So does an insert into a range that the idle one has searched, though it would then have to wait for a unique value.

Cause: a wait for a key that an idle writer has only searched is refused after 20 s (crates/transaction/src/locks/searches.rs), since that writer
may be waiting for this very connection. The lock table sees one request at a time, and not that the next would wait on PostgreSQL too.
"""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *


def write(url):
    try:
        with connect(url) as db, db.transaction():
            db.execute("INSERT INTO log VALUES (1)"), db.execute("UPDATE t SET x = 2 WHERE id IN (0, 1)")
    except psycopg.OperationalError as error:
        return error.sqlstate


with Cluster() as c, ThreadPoolExecutor() as pool:
    url = c.create("shop")
    sql(url, "CREATE TABLE log (n int); CREATE TABLE t (id int PRIMARY KEY, x int); INSERT INTO t VALUES (1, 0)")
    with connect(url) as idle, idle.transaction():
        idle.execute("UPDATE t SET x = 1 WHERE x = 0")
        other = pool.submit(write, url)
        time.sleep(28)
    verdict(other.result() == "40001", f"it ended with {other.result()}")
