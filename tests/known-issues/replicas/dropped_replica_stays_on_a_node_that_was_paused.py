#!/usr/bin/python3
"""A node that was paused through a drop and a salvage keeps its replica of the dropped database until it restarts.

Promise: `db drop` frees all that the database held, and a drain ends.
Cause: the salvaged directory cannot confirm the drop, and the only tombstone is on a node that was once forgotten.
A replica that takes part does not believe that one (`hear_of_drop_from` in partition/src/host/aside.rs).
"""
import shutil, sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _disks import *

with Lab("--nodes", 3, *SMALL) as c:
    def forget(node, at=0):
        assert until(lambda: [c.at(at, "fleet", "forget", node, timeout=20)], 30)

    c.kill(0), time.sleep(2), forget(0, at=2), c.start(0)
    assert c.all_up(40)
    must(c.create("gone", tps=50, size="100MB"), "create table t as select 1 a"), time.sleep(5)
    c.pause(2), time.sleep(9), forget(2)
    c.at(0, "db", "drop", "gone"), time.sleep(4)
    c.kill(1), shutil.rmtree(c.disk(1))
    c("local", "start", "--dir", c.dir, "--node", 1, check=False, timeout=4)
    forget(1), time.sleep(4)
    c.resume(2), time.sleep(20)
    replicas = [node["replicas"] for node in json.loads(c.at(0, "fleet", "status", "--json"))["nodes"]]
    verdict(max(replicas) > 1, f"with no database left, the nodes hold {replicas} replicas, the directory's included")
