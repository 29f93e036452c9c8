#!/usr/bin/python3
"""A database whose two cells were both forgotten in its passage, and which is renamed when they return, counts as moving for good.

Promise: docs/promises.md: the fleet goes on without any cell that is forgotten, and a passage to or from it ends.

Trigger: both cells are lost while the replicas are copied, and are forgotten. The name is used again. The new cell returns, and then the old.

Cause: the new cell renames it and keeps its passage (control/src/directory/root/losses.rs). The old one asks about that under the former name,
is told that it has arrived, and never asks again (`enquire` in control/src/directory/passage.rs).
"""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 9, "--zones", 3, "--cell-nodes", 3, "--node-cores", 1, "--disk", "mib=4") as c:
    nodes = c.status()["nodes"]
    first, old, new = ([it["index"] for it in nodes if it["cell"] == cell] for cell in (0, 1, 2))
    c.env["ROOKERY_API"] = nodes[first[0]]["api"]
    url = c.create("shop")
    c("db", "move", "shop", "--cell", 1, "--wait")
    noise = "SELECT string_agg(md5((n * 99 + m)::text), '') FROM generate_series(1, 30) m"
    sql(url, f"CREATE TABLE t AS SELECT n, ({noise}) FROM generate_series(1, 4000) n")
    c("db", "move", "shop", "--cell", 2)
    time.sleep(0.3)
    c.kill(*old, *new)
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda it: c("fleet", "forget", it, check=False), old + new))
    c.create("shop")
    c.start(*new)
    end = time.time() + 15
    while len(c.json("db", "list")) < 2 and time.time() < end:
        time.sleep(0.5)
    c.start(*old)
    time.sleep(25)
    moving = [it["name"] for it in c.json("db", "list") if it["moves_running"]]
    verdict(bool(moving), f"25 s after both cells were started, these still move: {moving}")
