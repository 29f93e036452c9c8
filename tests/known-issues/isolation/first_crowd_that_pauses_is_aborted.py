#!/usr/bin/python3
"""In a new database, 16 clients at once each read one row, work for 1.3 s, and write it. Those whose turn has not come after 8 s get 40001.

Cause: they give up on the serial lock after a second, before the first has ended and been learned from. So each waits for its update lock on a guess,
for at most 8 s (docs/contention.md), and then they all read the row together. What is learned during that wait does not lengthen it.
In a split database, what one partition learns also reaches the others a second late.
"""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

CLIENTS = 16


def check_out(url):
    try:
        with connect(url) as db, db.transaction():
            (sold,) = db.execute("SELECT sold FROM stock WHERE id = 1").fetchone()
            time.sleep(1.3)
            db.execute("UPDATE stock SET sold = %s WHERE id = 1", [sold + 1])
    except psycopg.OperationalError as error:
        return error.sqlstate


with Cluster() as c, ThreadPoolExecutor(CLIENTS) as pool:
    url = c.create("shop")
    sql(url, "CREATE TABLE stock (id int PRIMARY KEY, sold int); INSERT INTO stock VALUES (1, 0)")
    aborted = list(pool.map(check_out, [url] * CLIENTS)).count("40001")
    verdict(aborted > 0, f"{aborted} of {CLIENTS} got 40001")
