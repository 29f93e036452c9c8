#!/usr/bin/python3
"""A clone of the running machines, memory and all, removes its original's backups.

Promise (docs/backups.md): "A test bed on copied disks removes none of its original's backups, and its own are not restored in their place."

No fix is possible (journal/going-on-by-proof.md). The clone is played by the same nodes, with the same boot,
addresses and inodes. They are then put back as they were, and go on as the original.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _disks import *

with Lab(*SMALL) as c:
    url = c.create("a")
    must(url, "create table t(v text); insert into t values ('original')")
    c("fleet", "backups", "--to", c.scratch / "backups", "--every", "never", "--keep", 1)
    backup = Path(c("db", "backup", "a"))
    assert backup.exists()
    stamps = [stamp for i in range(3) for stamp in c.stamps(i)]
    c.kill(0, 1, 2)
    kept = {stamp: stamp.read_bytes() for stamp in stamps}
    originals = [shutil.copytree(c.disk(i), c.scratch / f"original-{i}") for i in range(3)]
    c.start(0, 1, 2)
    must(url, "update t set v = 'clone'")
    c("db", "backup", "a")
    until(lambda: not backup.exists(), 10)
    c.kill(0, 1, 2)
    for i in range(3):
        c.roll_back(i, originals[i])
    for stamp in stamps:
        stamp.write_bytes(kept[stamp])
    c.start(0, 1, 2)
    assert must(url, "select v from t") == ["original"]
    verdict(not backup.exists(), f"the original's backup is {'there' if backup.exists() else 'gone'}")
