#!/usr/bin/python3
"""With most machines switched off, `fleet autopilot off` makes every running node think that it is cut off. The zone's own name servers, ns1 to ns3, then get SERVFAIL.

All databases are served, and `fleet status` shows only `up` and `off`. But each node logs that it "reaches no majority of its cell", and `pg_stat_activity` warns of silent nodes.
Promise: a node that is `off` raises no alert (docs/packing.md). Only "a node that is cut off answers SERVFAIL", and resolvers believe the zone's own servers "over its parent" (docs/deploying.md).
Cause: `Agent::is_off` (services/control/src/node/machine.rs:225) needs a node to be `dismissed`, and the autopilot dismisses none while it is off (directory/autopilot/packing.rs:138).
So `is_in_minority` counts the empty machines, and `withholds_decoy` (names.rs:628) fails those labels.
Control: the same lookups while the autopilot is on.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _machines import *


def failing(c):
    """An answer that has no address ends with the question's type and class."""
    return [label for label in ("ns1", "ns2", "ns3", "unknown", "other") if look_up(c, f"host={label}.sql.test") == "0.1.0.1"]


with Lab("--nodes", 14, "--dns-zone", "sql.test", "--node-cores", 1, "--node-memory", "512MiB") as c:
    c.create("shop", tps=10), c("fleet", "autopilot", "on")
    with Autoscaler(c, signal_name="KILL"):
        assert until(lambda: list(powers(c).values()).count("off") == 10, 150)
    time.sleep(4)
    assert not failing(c)
    c("fleet", "autopilot", "off"), time.sleep(8)
    failed = failing(c)
    assert all(it["up"] or it["power"] == "off" for it in fleet(c)["nodes"])
verdict(bool(failed), f"with 4 nodes up and 10 off, {failed} get SERVFAIL")
