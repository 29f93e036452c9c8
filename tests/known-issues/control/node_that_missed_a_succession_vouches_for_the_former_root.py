#!/usr/bin/python3
"""A first cell that was forgotten, and comes back while it reaches only a node that missed that, lets a token read that was revoked meanwhile.

Promise: docs/security.md: a token works on no node once it is revoked.

Trigger: a node of the second cell is paused while all nodes of the first are forgotten and a token is revoked. Its two peers go down, and it and the first cell come back.

Cause: for a read, any node answers for a cell whose directory is down (HEIR-5 in control/src/directory/root/succession.rs), and this one knows of no heir.
To ask for the directory's word, as a change does (HEIR-6), would stop even `fleet status` whenever the second cell's directory is down.
"""
import signal, sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 6, "--cell-nodes", 3, "--node-cores", 1) as c:
    nodes = c.status()["nodes"]
    first, (absent, *other) = ([it["index"] for it in nodes if it["cell"] == cell] for cell in (0, 1))
    c.env["ROOKERY_API"] = nodes[first[0]]["api"]
    c.create("shop", tps=10)
    c("db", "move", "shop", "--cell", 0, "--wait", check=False)
    issued = c.json("token", "create", "--operator")
    c.env["ROOKERY_API"] = nodes[other[0]]["api"]
    c.kill(*first)
    os.kill(nodes[absent]["pid"], signal.SIGSTOP)
    time.sleep(3)  # its links are given up, so no news waits in them
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda it: c("fleet", "forget", it, check=False), first))
    c("token", "revoke", issued["id"])
    c.kill(*other)
    os.kill(nodes[absent]["pid"], signal.SIGCONT)
    c.start(*first)
    c.env["ROOKERY_API"] = nodes[first[0]]["api"]
    c("token", "list")  # its mirror may have to catch up before it knows the token
    c.env["ROOKERY_TOKEN"] = issued["token"]
    shown = c("db", "show", "shop", check=False)
    verdict(not shown.startswith("[exit"), f"the revoked token was shown {shown!r}")
