#!/usr/bin/python3
"""A first cell that was forgotten, and comes back while it reaches no other, acknowledges fleet-wide changes that are later undone.

Promise: docs/security.md: a token works on every node once it is issued.

Trigger: all nodes of the first cell are forgotten, and start again while the other cell is down. A token is issued there.

Cause: that cell cannot tell that it has been succeeded from the others being down, and a root must go on then. When they meet,
it copies its heir's records over its own (control/src/directory/liaison.rs).
"""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 6, "--cell-nodes", 3, "--node-cores", 1) as c:
    nodes = c.status()["nodes"]
    first, other = ([it["index"] for it in nodes if it["cell"] == cell] for cell in (0, 1))
    c.env["ROOKERY_API"] = nodes[other[0]]["api"]
    c.kill(*first)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda it: c("fleet", "forget", it, check=False), first))
    c("db", "list")
    c.kill(*other)
    c.start(*first)
    c.env["ROOKERY_API"] = nodes[first[0]]["api"]
    issued = c.json("token", "create", "--operator")["id"]
    c.start(*other)
    end, is_undone = time.time() + 30, False
    while not is_undone and time.time() < end:
        time.sleep(0.5)
        listed = c("token", "list", "--json", check=False)  # it fails while the cell rejoins
        is_undone = not listed.startswith("[exit") and issued not in listed
    verdict(is_undone, f"the token that was issued is {'no longer' if is_undone else 'still'} listed")
