#!/usr/bin/python3
"""In a new database that is split, 32 clients at once each read one row, work for 0.8 s, and write it. Some can get 40001.

It depends on timing, and may pass here. The simulator shows it: split the shop in `the_first_crowd_of_a_new_database_takes_turns_to_its_end`.

Cause: not established. The abort is a stale read, after the wait for the serial lock has expired. What one partition learns reaches the others late.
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
    c("fleet", "autopilot", "off"), c.split("shop", 3)
    aborted = list(pool.map(check_out, [url] * CLIENTS)).count("40001")
    verdict(aborted > 0, f"{aborted} of {CLIENTS} got 40001")
