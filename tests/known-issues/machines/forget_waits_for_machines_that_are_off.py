#!/usr/bin/python3
"""After the loss of two nodes, `fleet forget` brings no database back while any empty machine is switched off, and `fleet autoscale` does not start those.

`fleet status` goes on advising the two commands that have been run. Without the directory it shows the machines that are off just like the lost ones, as `needed`.
So every database stays down until somebody starts, or forgets, each machine that the autoscaler has stopped, of which a cell may have 96.
Promise: what waits for nodes that are off is "restoring from set-aside files, and deleting them" (docs/packing.md), and `autoscale` starts "nodes that are off until `nodes_wanted` run".
Cause: `claims_here` (services/control/src/recovery/salvage.rs:98) wants an answer from every node on the roster. `status_here` (services/control/src/calls/nodes.rs:192) calls
a silent node empty only if the directory answers, and the autoscaler starts only `Power::Off` (server/cli/src/fleet/autoscale.rs:94).
Control: the database is back as soon as those machines are started by hand.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _machines import *

with Lab("--nodes", 6, "--zones", 3, "--node-cores", 2, "--node-memory", "512MiB") as c:
    c("fleet", "autopilot", "on")
    url = c.create("shop", tps=50)
    must(url, "create table t as select 1 as id")
    with Autoscaler(c) as autoscaler:
        assert until(lambda: list(powers(c).values()).count("off") == 2, 120)
        off = [node for node, power in powers(c).items() if power == "off"]
        lost = [it["id"] for it in fleet(c)["nodes"] if it["holds_directory"] and it["id"] in c.replicas("shop")][:2]
        assert len(lost) == 2
        c.kill(*lost), time.sleep(3)
        for node in lost * 2:
            c("fleet", "forget", node, "--accept-loss")
        answer, status, started = ask(url, "select * from t", 45), fleet(c), autoscaler.said("starting")
        if answer != [1]:
            c.start(*off), time.sleep(3)
            for node in lost:
                c("fleet", "forget", node, "--accept-loss")
            assert must(url, "select * from t") == [1]
power = {it["id"]: it["power"] for it in status["nodes"]}
verdict(answer != [1], f"{lost} are forgotten, {off} were off, and {started} were started; power is {power}, {status['nodes_wanted']} are wanted, and the database answers {answer}")
