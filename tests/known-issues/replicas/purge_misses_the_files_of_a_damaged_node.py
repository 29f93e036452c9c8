#!/usr/bin/python3
"""The rows of a purged database stay in the `set-aside-N` directory of a node that was forgotten, and then started over for damage.

The purge fails, and names it. No fix is possible (journal/safe-defaults.md).

Cause: that directory is a damaged log and store with the rows of many databases (node/src/disk/data_dir.rs). It cannot be opened to take one out,
and to remove it whole could take the last copy of another (journal/bugs/purged-rows-stayed-in-a-damaged-nodes-files.md).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _disks import *

SECRET = "qZ7xK2vW9jR4mT6yB3nH8cF5dL1gP0sA"


def holders(directory):
    for file in directory.rglob("*"):
        with contextlib.suppress(OSError):
            if any(half.encode() in file.read_bytes() for half in (SECRET[:16], SECRET[16:])):
                yield str(file.relative_to(directory))


with Lab(*SMALL) as c:
    must(c.create("a"), f"create table t as select generate_series(1, 1000) as id, '{SECRET}' as note"), time.sleep(1)
    c.kill(2), shutil.rmtree(c.disk(2) / "store")
    assert until(lambda: c.at(0, "fleet", "forget", 2), 20)
    c.start(2)
    assert until((c.disk(2) / "set-aside-1").exists, 30) and c.all_up()
    told = c("db", "drop", "a", "--purge", check=False)
    assert "[exit" in told and "set-aside-1" in told, told
    until(lambda: not any(holders(c.disk(2) / "set-aside-1")), 10)
    left = list(holders(c.disk(2) / "set-aside-1"))
    verdict(left, f"the rows are in {left} of set-aside-1")
