#!/usr/bin/python3
"""Two machines restart on snapshots at once, beside a replica that was down. A fourth node knows them for old, but is slow.

Promise (README): "A node that comes back with an old or empty disk catches up before it votes or answers."

No fix is possible (journal/going-on-by-proof.md).
Cause: a replica waits only for the members of its partition (P1 in partition/src/recall.rs). To wait for every node would let any
one that is down stop all databases after a power cut. With the fourth node gone too, this is two_snapshots_leave_no_trace.py.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _disks import *

with Lab("--nodes", 4, *SMALL) as c:
    url = c.create("a")
    must(url, "create table t(v text); insert into t values ('first')"), time.sleep(6)
    *holders, behind = replicas = c.replicas("a")
    (bystander,) = {0, 1, 2, 3} - {*replicas}
    c.kill(behind)
    snapshots = [c.copy(i, f"snapshot-{i}") for i in holders]
    must(c.door(url, holders[0]), "insert into t values ('acknowledged')"), time.sleep(2)
    stamps = [stamp for i in holders for stamp in c.stamps(i)]
    c.pause(bystander), c.kill(*holders)
    for stamp in stamps:
        stamp.unlink()
    for i, snapshot in zip(holders, snapshots):
        c.roll_back(i, snapshot)
    c.start(*replicas), time.sleep(5), c.resume(bystander), time.sleep(3)
    seen = ask(c.door(url, behind), "select v from t", 15)
    verdict(lacks(seen, "acknowledged"), f"on two snapshots a read gave {seen}")
