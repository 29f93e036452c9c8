#!/usr/bin/python3
"""Once `fleet autoscale` has switched most machines off, a database that the idle fleet had room for is refused, and no machine is started for it.

The error says to add nodes. One that is added or started by hand is soon switched off again.
Promise: `db create` and `db resize` refuse "if the whole fleet has not that much left", and only set-aside files wait for nodes that are off (docs/packing.md).
Cause: `admit` (services/control/src/directory/autopilot/room.rs:39) sums the outlooks, which only running nodes have, and a refusal does not reach the planner.
The autopilot's splits do count `nodes_off`.
Control: the same creation succeeds while all machines run.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _machines import *


def is_admitted(c, tps):
    said = c("db", "create", "large", "--size", "1GB", "--tps", tps, check=False)
    if said.startswith("[exit"):
        assert "no room" in said, said
        return False
    return bool(c("db", "drop", "large", "--purge"))


with Lab("--nodes", 10, "--node-cores", 1, "--node-memory", "512MiB") as c:
    must(c.create("shop", tps=10), "create table t as select 1 as id")
    c("fleet", "autopilot", "on")
    with Autoscaler(c) as autoscaler:
        assert until(lambda: list(powers(c).values()).count("off") == 6, 120)
        time.sleep(5)
        tps = next(it for it in (int(10_000 * 1.3**n) for n in range(40)) if not is_admitted(c, it))
        admitted = until(lambda: time.sleep(2) or is_admitted(c, tps), 20)
        started = autoscaler.said("starting")
    if not admitted:
        c.start(*(node for node, power in powers(c).items() if power == "off"))
        admitted = not until(lambda: is_admitted(c, tps), 20)  # Then the whole fleet has no room either.
verdict(not admitted, f"with 6 of 10 machines off, {tps} tps were refused for 20 s, and {started} were started; with all running they were {'refused' if admitted else 'admitted'}")
