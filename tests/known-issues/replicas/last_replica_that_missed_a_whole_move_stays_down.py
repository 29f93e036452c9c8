#!/usr/bin/python3
"""A database stays down after `fleet forget`, if its last replica had missed a whole move.

Promise (docs/operating.md): "Two of a partition's three disks are lost: [...] run `rookery fleet forget` for both [...]. It then goes on from the third."

A follower is down while another replica moves. The two that are up to date are then lost, and the follower returns.

Cause: it still counts on the node that the move emptied, so it believes that a majority is left (`is_salvageable` in partition/src/host/salvage.rs).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _disks import *

with Lab("--nodes", 6, "--zones", 3, *SMALL) as c:
    url = c.create("a")
    must(url, "create table t(v text); insert into t values ('acknowledged')")
    leader, replicas, partition = c.leader("a"), c.replicas("a"), c.json("db", "show", "a")["partitions"][0]["id"]
    (second, last), joiner = sorted({*replicas} - {leader}), (leader + 3) % 6
    time.sleep(3), c.kill(last)
    c.at(leader, "db", "move", "a", "--partition", partition, "--to", joiner, "--wait", timeout=20)
    assert {*json.loads(c.at(leader, "db", "show", "a", "--json"))["partitions"][0]["replicas"]} == {second, last, joiner}
    c.kill(second, joiner), c.start(last), time.sleep(2)
    for node in [second, joiner] * 2:
        c.at(last, "fleet", "forget", node, check=False)
    seen = ask(c.door(url, last), "select v from t", 10)
    verdict(seen != ["acknowledged"], f"after both were forgotten, the database gives {seen}")
