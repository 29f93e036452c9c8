#!/usr/bin/python3
"""A node that kept a replica of a dropped database through a salvage is not `up` if it later returns on an old disk.

Promise: one node with an old disk catches up, and needs no command.
Trigger: that of dropped_replica_outlasts_a_salvage.py. Then the node that remained restarts on an earlier copy of its disk.
Cause: the replica went on as its partition's only voter, and gets no others, since no record lists it (control/src/salvage.rs).
On an old disk it is a majority that may have lost commits, and so waits for an operator (P13 in partition/src/recall.rs).
"""
import shutil, signal, subprocess, sys, time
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
    time.sleep(5)

    disk, copy = nodes[1]["data_dir"], c.scratch / "copy"
    c.signal(1, signal.SIGSTOP)
    time.sleep(0.3)
    subprocess.run(["cp", "-a", disk, copy], check=True)
    c.signal(1, signal.SIGCONT)
    c.create("later")  # A copy that lacks nothing would be proved current.
    time.sleep(2)
    c.kill(1)
    shutil.rmtree(disk)
    subprocess.run(["cp", "-a", copy, disk], check=True)
    c("local", "start", "--dir", c.dir, "--node", 1, check=False, timeout=5)
    is_up = c.all_up(20)
    waits = c.node(1).get("waiting_for")
verdict(not is_up, f"20 s after it returned on an old disk, node 1 waits for {waits}")
