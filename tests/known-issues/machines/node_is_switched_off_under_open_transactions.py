#!/usr/bin/python3
"""A node is `may-stop`, and `fleet drain` says that it "can be switched off", while other nodes' open transactions still live on it. To switch it off aborts them with 40001.

With `fleet autoscale` that takes no fault and no order: the autopilot does not wait for a `READ ONLY` transaction, such as a dump's, and its former leader's node is stopped a minute later.
After a drain it hits writers too. The nodes get SIGTERM.
Promise: a node that is `may-stop` "can be killed at once" (docs/packing.md), "No transaction is interrupted" (docs/connections.md, When a node is switched off), and a drain
aborts no transaction (docs/promises.md, Isolation), after which the node is switched off (docs/deploying.md).
Cause: open transactions "need their former leader's node until they end", but `is_empty` and `NodeReport::power` (services/control/src/calls/nodes.rs:409, 416) count only
replicas and the node's own clients.
Control: the transactions whose former leaders' nodes were emptied and left running go on.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _machines import *


def begin(c, name, *statements):
    """A transaction through node 0, and the node that leads its database."""
    url = c.create(name, tps=10)
    must(url, "create table t (id int primary key); insert into t select generate_series(1, 1000)")
    session = connect(c.door(url, 0))
    for statement in statements:
        session.execute(statement)
    return session, c.leader(name)


def outcome(session):
    try:
        session.execute("select count(*) from t"), session.execute("commit")
        return "committed"
    except psycopg.Error as error:
        return error.sqlstate


with Lab("--nodes", 7, "--node-cores", 2, "--node-memory", "512MiB") as c:
    readers = [begin(c, f"dumped{n}", "begin read only", "select count(*) from t") for n in range(14)]
    c("fleet", "autopilot", "on")
    with Autoscaler(c, "--keep", 0) as autoscaler:
        until(lambda: list(powers(c).values()).count("off") == 3, 110)
        stopped = autoscaler.said("stopping")
    c("fleet", "autopilot", "off"), time.sleep(2)
    outcomes = [(leader, outcome(session)) for session, leader in readers]
    assert all(it == "committed" for leader, it in outcomes if leader not in stopped), outcomes
    aborted = [it for it in outcomes if it[1] != "committed"]

    c.start(*stopped), c.all_up()
    writer, leader = next(it for it in (begin(c, f"written{n}", "begin", "insert into t values (0)") for n in range(9)) if it[1] != 0)
    said = c("fleet", "drain", leader, check=False, timeout=15)
    if not said.startswith("[exit"):
        c.signal(leader, signal.SIGTERM), until(lambda: powers(c)[leader] == "off", 45)
    written = outcome(writer)
verdict(bool(aborted) or written != "committed", f"the autoscaler stopped {stopped}, and their former readers got {aborted}; a drain said {said!r}, and its writer got {written}")
