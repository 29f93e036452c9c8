#!/usr/bin/python3
"""Nodes that hold the only copies of an acknowledged commit, in set-aside files, are `may-stop`. `fleet autoscale` stops them, and with them goes every alert about those files.

Two nodes were forgotten and came back. They have no replica left, so they are the first that the autopilot does without, about a minute later.
`fleet status` then shows them as `off` with no alert, and `rookery_replicas_set_aside` is 0 on every node that can be scraped.
Promise: "`fleet status` and the alert `RookeryReplicaSetAside` tell of it until its file is removed" (docs/operating.md), and an `off` node "holds nothing" (docs/packing.md).
Cause: `NodeReport::power` (services/control/src/calls/nodes.rs:416) counts no set-aside file, and only the node that has one raises its alert.
Control: the alert is there until the autoscaler runs.
"""
import re, urllib.request
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _machines import *


def told(c):
    """Whether `fleet status` tells of the files, and how many the metrics count."""
    status, counted = fleet(c), 0
    for node in (it["id"] for it in status["nodes"] if it["answers"]):
        request = urllib.request.Request(f"http://127.0.0.1:{c.port + 6 + 3 * node}/metrics", headers={"Authorization": f"Bearer {c.token}"})
        counted += int(re.search(r"^rookery_replicas_set_aside (\d+)", urllib.request.urlopen(request).read().decode(), re.M)[1])
    return any("aside" in it for it in status["alerts"]), counted


with Lab("--nodes", 6, "--node-cores", 2, "--node-memory", "512MiB") as c:
    url = c.create("shop", tps=50)
    must(url, "create table t as select 1 as id")
    leader = c.leader("shop")
    second, third = (it for it in c.replicas("shop") if it != leader)
    c.kill(third), must(c.door(url, leader), "insert into t values (2)"), c.kill(leader, second), c.start(third), time.sleep(3)
    for node in leader, second:
        c("fleet", "forget", node, "--accept-loss")
    assert must(url, "select * from t") == [1]
    assert until(lambda: len({leader, second, third} & set(c.replicas("shop"))) == 1 and len(c.replicas("shop")) == 3, 30)
    time.sleep(10), c.start(leader, second)
    assert until(lambda: told(c)[0] and told(c)[1] >= 2, 40)
    c("fleet", "autopilot", "on")
    with Autoscaler(c):
        until(lambda: [powers(c)[it] for it in (leader, second)] == ["off", "off"], 110)
        after, power = told(c), powers(c)
    files = [str(it.relative_to(c.dir)) for it in c.dir.glob("node-*/replicas-set-aside/*")]
    assert files
verdict(not all(after), f"{files} hold the only copies of a commit; the nodes' power is {power}; an alert in the status: {after[0]}; files in the metrics: {after[1]}")
