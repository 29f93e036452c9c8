#!/usr/bin/python3
"""Tries for a statement with no answer in 25 s, or a split that fails, while five nodes on one core are drained and their database is split.

Each was seen once, and none has been reproduced: journal/bugs/hangs-in-drains-and-splits.md. So this usually passes.
"""
import sys
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

os.sched_setaffinity(0, [random.choice(list(os.sched_getaffinity(0)))])
is_over = False


def longest_wait(node):
    longest = 0
    while not is_over:
        with contextlib.suppress(psycopg.OperationalError), connect(c.through(url, node % 5)) as client:
            client.execute("SET statement_timeout = '30s'")
            while not is_over:
                row = f"WHERE id = {random.randrange(2000)}"
                for statement in f"BEGIN; SELECT n FROM t {row}", f"UPDATE t SET n = n + 1 {row}", "COMMIT":
                    began = time.monotonic()
                    try:
                        client.execute(statement)
                    finally:
                        longest = max(longest, time.monotonic() - began)
    return longest


with Cluster("--nodes", 5) as c, ThreadPoolExecutor(16) as pool:
    c("fleet", "autopilot", "off")
    url = c.create("shop")
    sql(url, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(0, 1999), 0")
    waits, end, turn = pool.map(longest_wait, range(16)), time.monotonic() + int(os.environ.get("SECONDS_MIN", 25)), 0
    try:
        while time.monotonic() < end:
            node, turn = c.leader("shop"), turn + 1
            with ThreadPoolExecutor(1) as operator:
                split = operator.submit(c.split, "shop", 2 + turn % 3)
                time.sleep(random.uniform(0.3, 1))
                c("fleet", "drain", node)
                split.result()
            c("fleet", "drain", node, "--undo")
    finally:
        is_over = True
    longest = max(waits)
verdict(longest >= 25, f"in {turn} drains and splits, the longest statement took {longest:.1f} s")
