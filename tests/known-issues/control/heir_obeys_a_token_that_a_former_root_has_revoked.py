#!/usr/bin/python3
"""A first cell that was forgotten, and comes back while it reaches no other, acknowledges a revocation that the others do not honour until they meet.

Promise: docs/security.md: a token works on no node once it is revoked.

Trigger: all nodes of the first cell are forgotten, and start again while the other cell is down. A token is revoked there. Then only the other cell runs.

Cause: that cell cannot tell that it has been succeeded from the others being down, and a root must be able to revoke a token then
(control/src/calls/access.rs). It passes the revocation on when they meet (LOSS-7 in control/src/directory/root/losses.rs).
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
    issued = c.json("token", "create", "--operator")
    c.kill(*first)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda it: c("fleet", "forget", it, check=False), first))
    c("db", "list")
    c.kill(*other)
    c.start(*first)
    c.env["ROOKERY_API"] = nodes[first[0]]["api"]
    revoked = c("token", "revoke", issued["id"], check=False)
    if revoked.startswith("[exit"):
        verdict(False, f"the revocation was not acknowledged: {revoked}")
    c.kill(*first)
    c.start(*other)
    c.env.update(ROOKERY_API=nodes[other[0]]["api"], ROOKERY_TOKEN=issued["token"])
    created = c("db", "create", "new", "--size", "1GB", "--tps", 1, check=False)
    verdict(not created.startswith("[exit"), "the revoked token " + (f"got {created}" if created.startswith("[exit") else "created a database"))
