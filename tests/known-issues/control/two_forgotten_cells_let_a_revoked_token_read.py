#!/usr/bin/python3
"""The first cell and another, which were both forgotten and come back while they reach no third, let a token read that was revoked meanwhile.

Promise: docs/security.md: a token works on no node once it is revoked.

Trigger: all nodes of two of three cells are forgotten, a token is revoked, and they start again while the third is down.

Cause: for a read, one other cell's word that it knows of no heir is enough for a root (HEIR-5 in control/src/directory/root/succession.rs), and
this one knows of none. To ask for every cell's, as a change does (HEIR-6), would stop even `fleet status` whenever any cell is down.
"""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 9, "--zones", 3, "--cell-nodes", 3, "--node-cores", 1) as c:
    nodes = c.status()["nodes"]
    first, second, third = ([it["index"] for it in nodes if it["cell"] == cell] for cell in (0, 1, 2))
    c.env["ROOKERY_API"] = nodes[first[0]]["api"]
    c.create("shop", tps=10)
    c("db", "move", "shop", "--cell", 0, "--wait", check=False)
    issued = c.json("token", "create", "--operator")
    c.env["ROOKERY_API"] = nodes[third[0]]["api"]
    c.kill(*first, *second)
    with ThreadPoolExecutor() as pool:
        # The root is succeeded only once the other silent cell is forgotten.
        for lost in (second[1:] + first[1:], second[:1], first[:1]):
            list(pool.map(lambda it: c("fleet", "forget", it, check=False), lost))
    c("token", "revoke", issued["id"])
    c.kill(*third)
    c.start(*first, *second)
    c.env["ROOKERY_API"] = nodes[first[0]]["api"]
    c("token", "list")  # its mirror may have to catch up before it knows the token
    c.env["ROOKERY_TOKEN"] = issued["token"]
    shown = c("db", "show", "shop", check=False)
    verdict(not shown.startswith("[exit"), f"the revoked token was shown {shown!r}")
