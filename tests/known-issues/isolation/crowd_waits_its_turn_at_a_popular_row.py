#!/usr/bin/python3
"""32 clients each read one row, work for 0.4 s, and write it. The last read waits for over 10 s, which `make shops` does not allow.

This is what is left of Vendure's stall with 32 shoppers. On PostgreSQL no read waits, and at its default level updates are lost.

Cause: a read that went on before those ahead had ended would be shown a value that they replace, and then could not write the row. So it waits
for up to 30 s in a queue that moves (crates/transaction/src/contention/soft_locks.rs). See journal/bugs/soft-waits-add-up.md.
"""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

CLIENTS = 32


def check_out(url, work_seconds):
    """Returns how long the read took."""
    with connect(url) as db, contextlib.suppress(psycopg.errors.SerializationFailure), db.transaction():
        began = time.time()
        (sold,) = db.execute("SELECT sold FROM stock WHERE id = 1").fetchone()
        seconds = time.time() - began
        for _ in range(round(work_seconds / 0.02)):
            time.sleep(0.02), db.execute("SELECT 1")
        db.execute("UPDATE stock SET sold = %s WHERE id = 1", [sold + 1])
    return seconds


with Cluster() as c, ThreadPoolExecutor(CLIENTS) as pool:
    url = c.create("shop")
    sql(url, "CREATE TABLE stock (id int PRIMARY KEY, sold int); INSERT INTO stock VALUES (1, 0)")
    for _ in range(30):
        check_out(url, 0)
    longest = max(pool.map(check_out, [url] * CLIENTS, [0.4] * CLIENTS))
    verdict(longest > 10, f"the longest read took {longest:.1f} s")
