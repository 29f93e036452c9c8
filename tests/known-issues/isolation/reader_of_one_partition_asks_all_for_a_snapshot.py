#!/usr/bin/python3
"""A transaction reads one row of a split database, which a writer holds. To read around that, it asks every other partition five times.

Cause: journal/readers-of-one-partition.md. Control: the same query outside a transaction asks none.
"""
import sys
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

READ = "SELECT v FROM t WHERE id = 1"


def requests():
    status, count = c.status(), 0
    for node in status["nodes"]:
        page = urllib.request.Request(node["api"] + "/metrics", headers={"authorization": "Bearer " + status["token"]})
        lines = urllib.request.urlopen(page).read().decode().splitlines()
        count += sum(float(it.split()[1]) for it in lines if it.startswith('rookery_partition_requests_total{kind="rows"}'))
    return count


def cost(*statements):
    before = requests()
    for statement in statements:
        reader.execute(statement)
    return requests() - before


with Cluster("--node-cores", 2, "--node-memory", "1GiB") as c:
    url = c.create("shop", 100, "100MB")
    sql(url, "CREATE TABLE t(id int PRIMARY KEY, v int); INSERT INTO t SELECT generate_series(1, 50), 0")
    c.split("shop", 4)
    with connect(url) as holder, connect(url) as reader:
        cost(READ)
        holder.execute("BEGIN")
        holder.execute("UPDATE t SET v = 1 WHERE id = 1")
        alone, in_a_block = cost(READ), cost("BEGIN READ ONLY", READ, "COMMIT")
assert alone == 0, alone
verdict(in_a_block > 0, f"{in_a_block:.0f} requests to other partitions")
