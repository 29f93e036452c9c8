#!/usr/bin/python3
"""A statement waits for a row while its leader is moved every 3 s. Its `lock_timeout` of 5 s, or the 15 s after which it passes an idle writer, never runs out.

Cause: journal/open-faults-of-nodes-and-sessions.md. Controls: the same without moves, and `lock_timeout` on a whole database with moves.
"""
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

TIMED, PASSING = "SET lock_timeout = '5s'; UPDATE t SET v = 2 WHERE id = 1", "UPDATE t SET v = 2 WHERE v = 7"
CASES = {"timeout-split": (TIMED, 2, False), "timeout-whole-moved": (TIMED, 1, True), "passing": (PASSING, 1, False),
         "timeout-split-moved": (TIMED, 2, True), "passing-moved": (PASSING, 1, True)}


def wait(name):
    statement, partitions, moves = CASES[name]
    url = c.create(name, 100, "100MB")
    sql(url, "CREATE TABLE t(id int PRIMARY KEY, v int); INSERT INTO t SELECT generate_series(1, 50), 0")
    partitions > 1 and c.split(name, partitions)
    def run():
        with contextlib.suppress(psycopg.errors.LockNotAvailable):
            sql(url, statement)
    with connect(url) as holder:
        holder.execute("BEGIN; UPDATE t SET v = 1 WHERE id = 1")
        waiter, began = threading.Thread(target=run), time.time()
        waiter.start()
        while waiter.join(3) or waiter.is_alive() and time.time() - began < 30:
            for p in c.json("db", "show", name)["partitions"] * moves:
                c("db", "move", name, "--partition", p["id"], "--to", ((p["leader"] or 0) + 1) % 3, "--wait")
        took = round(time.time() - began, 1)
    waiter.join()
    return took


with Cluster("--node-cores", 2, "--node-memory", "1GiB") as c:
    took = dict(zip(CASES, ThreadPoolExecutor(5).map(wait, CASES)))
assert max(took["timeout-split"], took["timeout-whole-moved"]) < 8 and took["passing"] < 20, took
verdict(took["timeout-split-moved"] > 15 or took["passing-moved"] > 29, f"seconds waited (30 and more: until the holder was ended): {took}")
