#!/usr/bin/python3
"""Once the first cell is lost for good, no database can be created in any other, and no list can be had.

Promise: docs/promises.md: wherever it waits for a person, it says for what, and what to run.

Cause: the first cell's directory is the root, and no other can become that (control/src/directory/root/losses.rs gives up only the later cells).
"""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 6, "--cell-nodes", 3, "--node-cores", 1) as c:
    nodes = c.status()["nodes"]
    first = [it["index"] for it in nodes if it["cell"] == 0]
    c.env["ROOKERY_API"] = next(it["api"] for it in nodes if it["cell"] != 0)
    c.kill(*first)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda it: c("fleet", "forget", it, check=False), first))
    said = c("db", "create", "new", "--size", "1GB", "--tps", 1, check=False)
    verdict(said.startswith("[exit"), said)
