#!/usr/bin/python3
"""A first cell that was forgotten, and comes back while it reaches no other, obeys a token that was revoked meanwhile.

Promise: docs/security.md: a token works on no node once it is revoked.

Trigger: all nodes of the first cell are forgotten, a token is revoked, and they start again while the other cell is down.

Cause: that cell cannot tell that it has been succeeded, so the root that it asks about the token is itself (control/src/http/access.rs).
"""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 6, "--cell-nodes", 3, "--node-cores", 1) as c:
    nodes = c.status()["nodes"]
    first, other = ([it["index"] for it in nodes if it["cell"] == cell] for cell in (0, 1))
    c.env["ROOKERY_API"] = nodes[first[0]]["api"]
    c.create("shop", tps=10)
    c("db", "move", "shop", "--cell", 0, "--wait", check=False)
    token, id = c("token", "create", "--operator"), c.json("token", "list")[0]["id"]
    time.sleep(6)
    c.env["ROOKERY_API"] = nodes[other[0]]["api"]
    c.kill(*first)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda it: c("fleet", "forget", it, check=False), first))
    c("token", "revoke", id)
    c.kill(*other)
    c.start(*first)
    c.env.update(ROOKERY_API=nodes[first[0]]["api"], ROOKERY_TOKEN=token)
    dropped = c("db", "drop", "shop", check=False)
    verdict(not dropped.startswith("[exit"), f"the revoked token's drop gave {dropped!r}")
