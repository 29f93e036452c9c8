#!/usr/bin/python3
"""A transaction that has written waits to read a writer's row, and gets 40001 when it then writes that, because the writer read its own row back meanwhile.
On PostgreSQL, at its default level, both commit. Here they do once both have run twenty times, or if the one that waits reads FOR UPDATE.

Update locks (docs/contention.md) are there to prevent such aborts, and here one causes it.

Cause: a query of a new kind takes an update lock, so the writer's waits for that of the reader, who waits for the writer.
Of those two waits, the reader's counts as the cheaper to end (`cost_of_ending` in transaction/src/locks/mod.rs), so it overtakes and can no longer write the row.
"""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

READ, WRITE = "SELECT x FROM t WHERE id = 1", "UPDATE t SET x = x + 1 WHERE id = 1"


def read_and_write(url):
    try:
        with connect(url) as db, db.transaction():
            db.execute("INSERT INTO log VALUES (1)"), db.execute(READ), db.execute(WRITE)
    except psycopg.OperationalError as error:
        return error.sqlstate


with Cluster() as c, ThreadPoolExecutor() as pool:
    url = c.create("shop")
    sql(url, "CREATE TABLE log (n int); CREATE TABLE t (id int PRIMARY KEY, x int); INSERT INTO t VALUES (1, 0)")
    with connect(url) as writer, writer.transaction():
        writer.execute(WRITE)
        other = pool.submit(read_and_write, url)
        time.sleep(1)
        writer.execute(READ)
    verdict(other.result() == "40001", f"it ended with {other.result()}")
