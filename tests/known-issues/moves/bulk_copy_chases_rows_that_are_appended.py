#!/usr/bin/python3
"""A split's bulk copy goes on for as long as rows are appended to a table faster than it copies, and slows nobody.

docs/promises.md: "every move ends". docs/operating.md: "If the database writes faster than the new layout can catch
up, its transactions are slowed until it has."

Five clients append to a table that was small when its split began. The first round ends only when the copy happens to
reach the table's last row. All that was appended meanwhile is then caught up with again, and only then are writers slowed.

Cause: `Coordinator::copy` (coordinator/src/bulk_copy.rs) reads each batch from a fresh view, with no last key, and a
bulk copy counts as a stall only once it has ended. It could stop at the key that was the last when its round closed,
since every later one is noted for the next round (MOVE-1).
"""
import sys, threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

PATIENCE = 20

with Cluster("--node-memory", "1GiB", "--node-cores", 3) as c:
    c("fleet", "autopilot", "off")
    url, stop = c.create("app", tps=5000), threading.Event()
    sql(url, "CREATE TABLE t (id bigserial PRIMARY KEY, x text)")

    def append():
        with connect(url) as connection:
            while not stop.is_set():
                with contextlib.suppress(psycopg.errors.SerializationFailure):
                    connection.execute("INSERT INTO t (x) SELECT repeat('x', 400) FROM generate_series(1, 5000)")

    def has_logged(*messages):
        return any(message in log.read_text() for log in c.dir.glob("node-*.log") for message in messages)

    threads = [threading.Thread(target=append) for _ in range(5)]
    [it.start() for it in threads]
    try:
        time.sleep(2)
        c("db", "split", "app", "--partitions", 3)
        began = time.time()
        while time.time() - began < PATIENCE and not has_logged("a move ends a round", "a move slows"):
            time.sleep(0.2)
        took = time.time() - began
    finally:
        stop.set()
        [it.join() for it in threads]
verdict(took >= PATIENCE, f"the copy of two seconds' rows ran for {took:.0f} s, and no writer was slowed meanwhile")
