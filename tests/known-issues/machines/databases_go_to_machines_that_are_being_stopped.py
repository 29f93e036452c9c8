#!/usr/bin/python3
"""New databases get all their replicas on machines that `fleet autoscale` is shutting down. They then stop for good, since the autoscaler never starts those machines again.

No fault is needed. A machine takes 15 s to go down after its stop command. Meanwhile one database is split, which puts partitions on those machines and so takes them
back into service, and others are created and written. The machines then go off with replicas, so their `power` is `needed`, and the autoscaler starts only those that are `off`.
A stop command that destroys the machine would lose the acknowledged commits.
Promise: a node that is `may-stop` "can be killed at once", and `autoscale` keeps `nodes_wanted` running (docs/packing.md, Switching machines off and on).
Cause: nothing fences a node that has been reported `may-stop`. A split prefers it (`starting_with_fewest`, services/control/src/placement.rs:126), the planner then ends its being
spare (`is_used`, placement/packer/src/planner.rs:142), and it is the emptiest for every creation. The autoscaler starts only `Power::Off` (server/cli/src/fleet/autoscale.rs:94).
Control (give `control`): the same, once those machines are off.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _machines import *

with Lab("--nodes", 9, "--node-cores", 2, "--node-memory", "512MiB") as c:
    c("fleet", "autopilot", "on")
    url = c.create("shop", tps=50)
    must(url, "create table t (id int primary key)"), must(url, "insert into t select generate_series(1, 1000)")
    with Autoscaler(c, stopping=15) as autoscaler:
        assert until(lambda: len(autoscaler.said("stopping")) >= 5, 120)
        stopped = set(autoscaler.said("stopping"))
        if CONTROL:
            assert until(lambda: list(powers(c).values()).count("off") == 5, 40)
        c.split("shop", 9)
        time.sleep(4)
        urls = {f"new{n}": c.create(f"new{n}", tps=50) for n in range(4)}
        for url in urls.values():
            must(url, "create table t as select 1 as id")
        placed = {name: c.replicas(name) for name in urls}
        worst = max(urls, key=lambda it: len(stopped & set(placed[it])))
        time.sleep(18)
        answer = ask(urls[worst], "select * from t", 75)
        down = {it["id"]: it["power"] for it in fleet(c)["nodes"] if not it["answers"]}
        started = autoscaler.said("starting")
verdict(answer != [1], f"nodes {sorted(stopped)} were being stopped, and new databases went to {placed}; then {started} were started, {down} stay down, and {worst} answers {answer}")
