#!/usr/bin/python3
"""If old disks are rewound and the directory's leader changes at once, a later `fleet restore` gives the state from before the rewind.

Cause: only a change that a leader sees in its own term replaces a list of a higher version. See journal/bugs/old-disks-froze-the-archived-list.md.
"""
from _disks import *

with Lab(*SMALL) as c:
    (where := c.scratch / "backups").mkdir()
    c("fleet", "backups", "--to", where)
    url = c.create("shop", 20, "100MB")
    must(url, "create table t(v text); insert into t values ('first')"), time.sleep(6)
    c.kill(2), time.sleep(3)
    snapshots = [c.copy(i, f"snapshot-{i}") for i in (0, 1)]
    for i in range(6):
        c.pause(i % 2), time.sleep(4), c.resume(i % 2), time.sleep(2)
    must(c.door(url, 0), "insert into t values ('second')")
    until(lambda: c("db", "resize", "shop", "--size", "200MB"), 20), time.sleep(6)
    stamps = c.stamps(0) + c.stamps(1)
    c.kill(0, 1)
    for file in stamps: file.unlink()
    for i in 0, 1: c.roll_back(i, snapshots[i])
    c.start(0, 1, 2), c.all_up()
    assert until(lambda: "suspended" in str(ask(url, "select v from t")), 40), "the archive did not stop it"
    print(c("db", "rewind", "shop", "--to", "latest"))
    c.kill(0, 1, 2), c.start(0, 1, 2)
    c.all_up()
    must(url, "insert into t values ('third')"), time.sleep(15)
    had = must(url, "select v from t order by v")
    c.kill(0, 1, 2)
    with Cluster(*SMALL, port=PORT + 100) as new:
        print(said := new("fleet", "restore", "--from", where, check=False))
        rows = ask(make_conninfo(url, port=new.port), "select v from t order by v")
        verdict(not said.startswith("[exit") and rows != had, f"shop had {had}, and has {rows}")
