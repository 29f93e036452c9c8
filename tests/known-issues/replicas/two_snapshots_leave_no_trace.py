#!/usr/bin/python3
"""Two machines restart on snapshots of their volumes at once, beside a node that was down. They serve without a commit.

Promise (README): "A node that comes back with an old or empty disk catches up before it votes or answers."

Nothing that any node can read differs from a power cut at the moment of the snapshots, so no fix is possible
(journal/going-on-by-proof.md). A machine's restart is played by removing what its node keeps in /dev/shm.

With `control`, the machines stay on, and the partition waits.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _disks import *

with Lab(*SMALL) as c:
    url = c.create("a")
    must(url, "create table t(v text); insert into t values ('first')"), time.sleep(6)
    c.kill(2)
    snapshots = [c.copy(i, f"snapshot-{i}") for i in (0, 1)]
    must(c.door(url, 0), "insert into t values ('acknowledged')")
    opened = [file.resolve() for i in (0, 1) for file in Path(f"/proc/{c.pid(i)}/fd").iterdir()]
    c.kill(0, 1)
    for file in opened:
        CONTROL or file.match("/dev/shm/rookery-*/*") and file.unlink()
    for i in 0, 1:
        c.roll_back(i, snapshots[i])
    c.start(0, 1, 2)
    seen = ask(c.door(url, 2), "select v from t", 15)
    verdict(lacks(seen, "acknowledged"), f"on two snapshots a read gave {seen}")
