#!/usr/bin/python3
"""A database that was on its way to a cell when that was lost for good can never be dropped, and keeps its name.

Promise: docs/cells.md: the databases of a lost cell can be restored under their names.

Cause: its old cell has given it up for good (C1 in control/src/directory/passage.rs), and keeps offering it to the lost one. To take it back would give
it two owners if that cell returned.
"""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 6, "--cell-nodes", 3, "--node-cores", 1) as c:
    nodes = c.status()["nodes"]
    far = [it["index"] for it in nodes if it["cell"] != 0]
    c.env["ROOKERY_API"] = next(it["api"] for it in nodes if it["cell"] == 0)
    url = c.create("shop")
    c("db", "move", "shop", "--cell", 0, "--wait")
    sql(url, "CREATE TABLE t AS SELECT n, md5(n::text) FROM generate_series(1, 200000) n")
    c("db", "move", "shop", "--cell", 1)
    c.kill(*far)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda it: c("fleet", "forget", it, check=False), far))
    said = c("db", "drop", "shop", check=False)
    verdict("shop" in c("db", "list"), said)
