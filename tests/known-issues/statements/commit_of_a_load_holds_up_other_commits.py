#!/usr/bin/python3
"""The commit of a load into a table that has rows copies them, and the partition's other commits wait for that.

Cause: journal/large-transactions.md. Control: the same load into an empty table, which adopts the rows where they lie.
"""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

ROWS = 1_000_000


def slowest_order(url, first):
    with connect(url) as load, connect(url) as shop, ThreadPoolExecutor() as pool:
        load.execute(f"BEGIN; INSERT INTO history SELECT generate_series({first}, {first + ROWS - 1})")
        commit, slowest = pool.submit(load.execute, "COMMIT"), 0
        while not commit.done():
            began = time.time()
            shop.execute("INSERT INTO orders DEFAULT VALUES")
            slowest = max(slowest, time.time() - began)
        commit.result()
        return slowest


with Cluster("--nodes", 1, "--node-memory", "2GiB") as c:
    url = c.create("shop", tps=50_000)
    sql(url, "CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE history (id int PRIMARY KEY)")
    empty, filled = slowest_order(url, 0), slowest_order(url, ROWS)
verdict(filled > 0.1 + 2 * empty, f"an order waited {filled:.2f} s, and {empty:.2f} s beside a load into the empty table")
