#!/usr/bin/python3
"""A cluster runs on other machines, and is then started on the disks that it left. It serves without the commits made meanwhile.

Promise (README): "A node that comes back with an old or empty disk catches up before it votes or answers."

No fix is possible (journal/going-on-by-proof.md): each disk agrees with the stamp that its machine has kept, and no machine has seen
the later runs. Moving back is played by putting back each node's files, and what it keeps in /dev/shm.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _disks import *

with Lab(*SMALL) as c:
    url = c.create("a")
    must(url, "create table t(v text); insert into t values ('first')"), time.sleep(6)
    stamps = [stamp for i in range(3) for stamp in c.stamps(i)]
    c.kill(0, 1, 2)
    kept = {stamp: stamp.read_bytes() for stamp in stamps}
    left = [shutil.copytree(c.disk(i), c.scratch / f"left-{i}") for i in range(3)]
    c.start(0, 1, 2)
    must(url, "insert into t values ('acknowledged')")
    c.kill(0, 1, 2)
    for i in range(3):
        c.roll_back(i, left[i])
    for stamp in stamps:
        stamp.write_bytes(kept[stamp])
    c.start(0, 1, 2)
    seen = ask(url, "select v from t", 15)
    verdict(lacks(seen, "acknowledged"), f"on the disks that were left a read gave {seen}")
