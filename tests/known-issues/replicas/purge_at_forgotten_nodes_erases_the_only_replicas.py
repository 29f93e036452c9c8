#!/usr/bin/python3
"""A purge at forgotten nodes that are only cut off erases a database that the rest of the fleet still lists, if they reach all of its replicas.

Promise (docs/operating.md): what was dropped or purged at such nodes is undone.

No fix is possible (journal/what-erases-a-replica.md). Nothing that they can hear differs from the loss of one node, and a purge must not wait for that.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _disks import *

with Lab("--nodes", 4, *SMALL) as c:
    url = c.create("a")
    must(url, "create table t(v text); insert into t values ('first')"), time.sleep(6)
    directory = [int(it["id"]) for it in c.json("fleet", "status")["nodes"] if it["holds_directory"]]
    holders = list(map(int, c.replicas("a")))
    [survivor] = set(directory) - set(holders)
    c.pause(*holders), time.sleep(4)
    for node in holders:
        assert until(lambda: c.at(survivor, "fleet", "forget", node), 20)
    c.pause(survivor), c.resume(*holders)
    assert until(lambda: c.at(holders[0], "db", "drop", "a", "--purge"), 20)
    c.resume(survivor), time.sleep(5)
    listed = [it["name"] for it in json.loads(c.at(survivor, "db", "list", "--json"))]
    seen = ask(c.door(url, survivor), "select v from t")
    verdict(listed == ["a"] and seen != ["first"], f"the fleet lists {listed}, and the database gives {seen}")
