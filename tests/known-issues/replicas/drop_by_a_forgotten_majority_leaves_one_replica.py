#!/usr/bin/python3
"""A database that two forgotten nodes dropped while they were cut off goes on at the third, and gets no replicas on those two again.

Promise: a forgotten node that comes back takes replicas again, and every node is then `up`.
Cause: the two keep tombstones, which turn every message about the partition away for good (`Standing::Dropped` in partition/src/host/slots.rs).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _disks import *

with Lab(*SMALL) as c:
    url = c.create("a")
    must(url, "create table t(v text); insert into t values ('first')"), time.sleep(6)
    c.pause(1, 2), time.sleep(10)
    for node in 1, 2:
        assert until(lambda: c.at(0, "fleet", "forget", node), 20)
    must(c.door(url, 0), "insert into t values ('alone')")
    c.pause(0), c.resume(1, 2)
    assert until(lambda: [c.at(1, "db", "drop", "a", timeout=20)], 30)
    time.sleep(6)
    c.resume(0), time.sleep(8)
    is_up = c.all_up(20)
    seen, waits = ask(c.door(url, 0), "select v from t", 5), c.node(0).get("waiting_for")
    verdict(not is_up or lacks(seen, "alone"), f"the table holds {seen}, and node 0 waits for {waits}")
