#!/usr/bin/python3
"""If a cell goes down just after a database has left it, `fleet restore` brings that back though it was dropped since.

Cause: the former cell keeps it until it sees it in the new cell's list. See journal/bugs/fleet-restore-omitted-a-database-that-changed-cells.md.
"""
from _archive import *

with Cluster(*SMALL, "--nodes", 6, "--cell-nodes", 3) as c:
    c("fleet", "autopilot", "off")
    where, url, _ = directory_place(c), c.create("shop", 20, "100MB"), c.create("other", 20, "100MB")
    sql(url, "create table t as select 1 id")
    nodes, fleet = c.status()["nodes"], c.json("fleet", "status")["nodes"]
    root, far = ([int(it["id"]) for it in fleet if it["cell"] == cell] for cell in (0, 1))
    if c.json("db", "show", "shop")["cell"] == 0: c("db", "move", "shop", "--cell", 1, "--wait")
    time.sleep(12), c("db", "move", "shop", "--cell", 0, "--wait")
    for i in far: os.kill(nodes[i]["pid"], signal.SIGKILL)
    print(c("db", "drop", "shop", "--purge", "--api", nodes[root[0]]["api"])), time.sleep(12)
    for i in root: os.kill(nodes[i]["pid"], signal.SIGKILL)
    with Cluster(*SMALL, port=PORT + 100) as new:
        print(new("fleet", "restore", "--from", where, check=False))
        names = [it["name"] for it in new.json("db", "list")]
        verdict("shop" in names, f"restored {names}")
