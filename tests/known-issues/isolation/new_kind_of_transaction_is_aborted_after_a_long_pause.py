#!/usr/bin/python3
"""A transaction of a kind that has not been seen to write reads a row, pauses, and gets 40001 if the row was written meanwhile.

Another that reads the row first waits for 1.6 s. One that only writes it, as here, waits for 10 ms.

Cause: read locks are kept through a pause only as far as the kind has been seen to write (Model::predict,
crates/backend/src/contention/model.rs), so that a person at a prompt holds up no writer.
"""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster() as c:
    url = c.create("new")
    sql(url, "CREATE TABLE topic (id int PRIMARY KEY, n int); INSERT INTO topic VALUES (1, 0)")
    write, state = "UPDATE topic SET n = n + 1 WHERE id = 1", None
    with ThreadPoolExecutor() as pool, connect(url) as db:
        try:
            with db.transaction():
                db.execute("SELECT n FROM topic WHERE id = 1")
                pool.submit(sql, url, write)
                time.sleep(3)
                db.execute(write)
        except psycopg.OperationalError as error:
            state = error.sqlstate
    verdict(state == "40001", f"it ended with {state}")
