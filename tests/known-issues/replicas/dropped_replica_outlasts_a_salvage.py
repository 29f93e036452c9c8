#!/usr/bin/python3
"""A replica of a dropped database stays for good if the directory is salvaged before it has been erased.

Promise: `db drop` frees all that the database held, and a drain ends.
Trigger: a database is dropped while a node is away, in a cluster where one of its holders was once forgotten, so that its
other replicas wait for that node (ASIDE-5). Then two nodes of three lose their disks, and are forgotten.
Cause: a salvaged directory erases a partition from before only on a record of its removal (P3 in directory/provision.rs),
and it keeps no such record of the drops before the salvage.
"""
import shutil, sys, time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Cluster, sql, verdict

with Cluster("--nodes", 3) as c:
    c.kill(0)
    time.sleep(2)
    c("fleet", "forget", 0)
    c.start(0)
    assert c.all_up()
    sql(c.create("gone"), "CREATE TABLE t AS SELECT 1 AS a")
    nodes = c.status()["nodes"]
    c.env["ROOKERY_API"] = nodes[1]["api"]
    c.kill(2)
    time.sleep(3)
    c("db", "drop", "gone")
    time.sleep(1)
    c.kill(0)
    for lost in (0, 2):
        shutil.rmtree(nodes[lost]["data_dir"])
        c("local", "start", "--dir", c.dir, "--node", lost, check=False, timeout=5)
    time.sleep(3)
    for lost in (2, 0):
        c("fleet", "forget", lost)
    assert c.all_up(60)
    time.sleep(20)
    replicas = [node["replicas"] for node in c.json("fleet", "status")["nodes"]]
verdict(replicas != [1, 1, 1], f"with no database left, the nodes hold {replicas} replicas, the directory's included")
