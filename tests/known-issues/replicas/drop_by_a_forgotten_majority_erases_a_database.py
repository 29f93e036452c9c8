#!/usr/bin/python3
"""Two forgotten nodes of four drop a database while they are cut off. The other two meet them as they restart, and erase it, with what they committed meanwhile.

Promise: no commit is lost, and what forgotten nodes do while they are cut off is undone.
Cause: the partition kept its majority, so its terms did not leap, and with no spare node its list stayed as it was.
A forgotten member's tombstone thus has the latest list, and a replica that is recalling believes it (`hear_of_drop_from` in partition/src/host/aside.rs).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _disks import *

with Lab("--nodes", 4, *SMALL) as c:
    rows = [line.split() for line in c("fleet", "status").splitlines()[1:5]]
    lost = [int(row[0]) for row in rows if row[3] == "1"][:2]  # the only replicas so far are the directory's
    assert len(lost) == 2
    others = [node for node in range(4) if node not in lost]
    urls = {name: c.door(c.create(name, tps=50, size="100MB"), others[0]) for name in "abcd"}
    for url in urls.values():
        must(url, "create table t(v text); insert into t values ('first')")
    held_there = {name: len(set(c.replicas(name)) & set(lost)) for name in urls}
    assert 1 in held_there.values()
    time.sleep(6)
    c.pause(*lost), time.sleep(10)
    for node in lost:
        assert until(lambda: c.at(others[0], "fleet", "forget", node), 20)
    for url in urls.values():
        must(url, "insert into t values ('meanwhile')")
    c.pause(*others), c.resume(*lost)
    for name in urls:
        assert until(lambda: [c.at(lost[0], "db", "drop", name, timeout=20)], 30)
    time.sleep(6)
    c.kill(*others)
    for node in others:
        c("local", "start", "--dir", c.dir, "--node", node, check=False, timeout=3)
    time.sleep(20)
    erased = [name for name, url in urls.items() if "has been dropped" in str(ask(url, "select v from t", 1))]
    listed = c.at(others[0], "db", "list").count("MB")
    verdict(erased, f"{listed} databases are listed, and {erased} are erased; the forgotten nodes had held {held_there} of their replicas")
