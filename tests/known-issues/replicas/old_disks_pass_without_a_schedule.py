#!/usr/bin/python3
"""Without a schedule, old disks that have written enough pass for current, and their backup for the latest.

Cause: only a backup then holds a log against the archive, and by that time the entries to compare have been cut from it.
"""
from _disks import *

with Lab(*SMALL) as c:
    (where := c.scratch / "backups").mkdir()
    c("fleet", "backups", "--to", where, "--every", "never")
    url = c.create("shop", 200, "100MB")
    must(url, "create table t(v text); insert into t values ('first')"), time.sleep(6)
    c.kill(2), time.sleep(3)
    snapshots = [c.copy(i, f"snapshot-{i}") for i in (0, 1)]
    c.at(0, "fleet", "backups", "--every", "1d"), time.sleep(6)
    must(c.door(url, 0), "insert into t values ('archived')"), time.sleep(6)
    stamps = c.stamps(0) + c.stamps(1)
    c.kill(0, 1)
    for file in stamps: file.unlink()
    for i in 0, 1: c.roll_back(i, snapshots[i])
    c.start(0, 1, 2), c.all_up()
    for _ in range(30): must(url, "insert into t values ('since')")
    time.sleep(75)  # An idle log is cut.
    print(c("db", "backup", "shop", check=False))
    seen = must(c("db", "restore", "copy", "--from", "shop", "--at", "latest"), "select distinct v from t")
    verdict(lacks(seen, "archived"), f"the latest moment has {seen}")
