#!/usr/bin/python3
"""A node with a replica of a dropped database is never `up` after a salvage, if another cell has had a salvage too.

Promise: once the nodes that it names are forgotten, a node is `up`.
Trigger: that of dropped_replica_outlasts_a_salvage.py, in a fleet whose other cell has once lost two disks of three.
Cause: a replica that no record lists goes on alone only if every other cell disowns it (control/src/salvage.rs). A directory that may
have lost commits disowns no partition of another cell (P3 in directory/provision.rs), since the database might have moved there.
"""
import shutil, sys, time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Cluster, sql, verdict


def empty_and_forget(c, lost):
    for index in lost:
        shutil.rmtree(c.node(index)["data_dir"])
        c("local", "start", "--dir", c.dir, "--node", index, check=False, timeout=5)
    time.sleep(3)
    for index in lost:
        c("fleet", "forget", index)


with Cluster("--nodes", 6, "--cell-nodes", 3) as c:
    c("fleet", "autopilot", "off")
    sql(c.create("gone"), "CREATE TABLE t AS SELECT 1 AS a")
    cells = {node["id"]: node["cell"] for node in c.json("fleet", "status")["nodes"]}
    home = cells[c.leader("gone")]
    own, others = ([index for index in cells if (cells[index] == home) == is_own] for is_own in (True, False))
    c.env["ROOKERY_API"] = c.node(others[0])["api"]
    c.kill(*others[1:])
    empty_and_forget(c, others[1:])
    assert c.all_up()

    c.env["ROOKERY_API"] = c.node(own[1])["api"]
    c.kill(own[0])
    time.sleep(2)
    c("fleet", "forget", own[0])
    c.start(own[0])
    assert c.all_up()
    c.kill(own[2])
    time.sleep(3)
    c("db", "drop", "gone")
    time.sleep(1)
    c.kill(own[0])
    empty_and_forget(c, [own[2], own[0]])
    is_up = c.all_up(20)
    waits = c.node(own[1]).get("waiting_for")
verdict(not is_up, f"20 s after the others were forgotten, node {own[1]} waits for {waits}")
