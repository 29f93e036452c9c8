#!/usr/bin/python3
"""In a new database, 32 clients at once each read one row, work for 0.8 s, and write it. Many get 40001. Once their kind is known, none does.

Redmine with 32 writers still loses one of its first visits now and then, probably in this way.

Cause: a transaction of a new kind waits for the serial lock, and then for an update lock, for a bounded time (docs/contention.md). Those who
are still in the queue then go on together, and have all read the row before any writes it.
"""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

CLIENTS = 32


def check_out(url):
    try:
        with connect(url) as db, db.transaction():
            (sold,) = db.execute("SELECT sold FROM stock WHERE id = 1").fetchone()
            time.sleep(0.8)
            db.execute("UPDATE stock SET sold = %s WHERE id = 1", [sold + 1])
    except psycopg.OperationalError as error:
        return error.sqlstate


with Cluster() as c, ThreadPoolExecutor(CLIENTS) as pool:
    url = c.create("shop")
    sql(url, "CREATE TABLE stock (id int PRIMARY KEY, sold int); INSERT INTO stock VALUES (1, 0)")
    aborted = list(pool.map(check_out, [url] * CLIENTS)).count("40001")
    verdict(aborted > 0, f"{aborted} of {CLIENTS} got 40001")
