#!/usr/bin/python3
"""A query of a table that nobody writes waits for seconds behind busy transactions of kinds that are not yet known.

This is what is left of Vendure's stall with 32 shoppers: on a busy machine, statements still take over 10 s.

Cause: a query that is new may be the beginning of anything, so it queues for the serial lock. It gives up after 1 s behind holders that are
idle or waiting, but only after 8 s in a queue that moves, and after 30 s if its own kind is known to need the lock (crates/transaction/src/soft_locks.rs).
"""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

CLIENTS = 20


def work(url, number):
    with connect(url) as db, db.transaction():
        for _ in range(20):
            db.execute(f"SELECT {'1, ' * number}1 FROM t"), time.sleep(0.02)


with Cluster() as c, ThreadPoolExecutor(CLIENTS) as pool:
    url = c.create("shop")
    sql(url, "CREATE TABLE t (x int); CREATE TABLE other (x int)")
    for number in range(CLIENTS):
        pool.submit(work, url, number)
    time.sleep(1)
    with connect(url) as db, db.transaction():
        began = time.time()
        db.execute("SELECT * FROM other")
        seconds = time.time() - began
    verdict(seconds > 2, f"the query took {seconds:.1f} s")
