#!/usr/bin/python3
"""A transaction reads a row that an idle writer holds for 25 s, writes it, and gets 40001. On PostgreSQL both commit.

So does one that has locked a row and then searches the writer's rows in a statement that is no plain query, though it writes nothing.

Cause: the writer may be waiting for that very connection, so a query reads around it after 15 s, and any other search is refused after 20 s
(crates/transaction/src/contention/idle.rs). Neither can know that the writer will come back.
"""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

WRITE = "UPDATE t SET x = x + 1 WHERE id = 1"


def read_and_write(url):
    try:
        with connect(url) as db, db.transaction():
            db.execute("INSERT INTO t VALUES (2, 0)"), db.execute("SELECT x FROM t WHERE id = 1"), db.execute(WRITE)
    except psycopg.OperationalError as error:
        return error.sqlstate


with Cluster() as c, ThreadPoolExecutor() as pool:
    url = c.create("shop")
    sql(url, "CREATE TABLE t (id int PRIMARY KEY, x int); INSERT INTO t VALUES (1, 0)")
    with connect(url) as idle, idle.transaction():
        idle.execute(WRITE)
        other = pool.submit(read_and_write, url)
        time.sleep(25)
    verdict(other.result() == "40001", f"it ended with {other.result()}")
