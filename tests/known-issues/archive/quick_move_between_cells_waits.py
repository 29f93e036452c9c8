#!/usr/bin/python3
"""A database that changes cells again within seconds can wait 20 s for that.

Cause: the former cell keeps it until it sees it in the new cell's list. See journal/bugs/fleet-restore-omitted-a-database-that-changed-cells.md.
"""
from _archive import *

with Cluster(*SMALL, "--nodes", 6, "--cell-nodes", 3) as c:
    c("fleet", "autopilot", "off"), directory_place(c)
    sql(c.create("shop", 20, "100MB"), "create table t as select 1 id"), time.sleep(5)
    took = []
    while len(took) < 14 and max(took, default=0) < 12:
        began = time.time()
        c("db", "move", "shop", "--cell", 1 - c.json("db", "show", "shop")["cell"], "--wait")
        took.append(round(time.time() - began, 1))
verdict(max(took) >= 12, f"the moves took {took} s")
