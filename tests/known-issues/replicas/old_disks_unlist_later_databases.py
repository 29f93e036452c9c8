#!/usr/bin/python3
"""Once old disks have started, `fleet restore` lacks those that the disks never had.

Cause: their list has the higher version, or any change is taken for the choice of their history. See journal/bugs/old-disks-froze-the-archived-list.md.
"""
from _disks import *

with Lab(*SMALL) as c:
    (where := c.scratch / "backups").mkdir()
    c("fleet", "backups", "--to", where)
    url = c.create("shop", 20, "100MB")
    must(url, "create table t(v text); insert into t values ('first')"), time.sleep(6)
    c.kill(2), time.sleep(3)
    snapshots = [c.copy(i, f"snapshot-{i}") for i in (0, 1)]
    must(c.door(url, 0), "insert into t values ('second')")
    later = c.create("later", 20, "100MB")
    must(later, "create table t as select 1 v"), time.sleep(12)
    stamps = c.stamps(0) + c.stamps(1)
    c.kill(0, 1)
    for file in stamps: file.unlink()
    for i in 0, 1: c.roll_back(i, snapshots[i])
    c.start(0, 1, 2), c.all_up()
    assert until(lambda: "suspended" in str(ask(url, "select v from t")), 40), "the archive did not stop it"
    time.sleep(4)
    time.sleep(8), c.kill(0, 1, 2)
    with Cluster(*SMALL, port=PORT + 100) as new:
        print(said := new("fleet", "restore", "--from", where, check=False))
        names = [it["name"] for it in new.json("db", "list")]
        verdict("later" not in names and not said.startswith("[exit"), f"restored {names}")
