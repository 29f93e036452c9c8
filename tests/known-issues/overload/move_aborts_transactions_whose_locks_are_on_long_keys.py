#!/usr/bin/python3
"""A planned move aborts every open transaction of a database, and silences its node, if their locks are on long keys.

A hundred transactions have each inserted 1,250 rows with keys of 2.3 KB. That is 125,000 locks, a quarter of the half million that docs/known-issues.md
names. The move stalls the leader's node until it counts as down, and all get 40001, "lost in a failover". With short keys all commit.
On a busy machine 130 MB of keys have been enough, and 62 MB never.

Promise: "A planned move of a leader aborts no transaction" (docs/promises.md).
Cause: UNMERGED_LOCKS_MAX and LOCKS_MAX (transactions/transaction/src/transfer/succession.rs:42) count locks, and not their bytes or weights. So nothing is merged,
and `stop_serving` encodes 290 MB under the leader's mutex and logs them as one entry. Nothing keeps that entry below MESSAGE_BYTES_MAX either.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _bounds import *


def aborted(c, name, padding):
    url = c.create(name, tps=500, size="2GB")
    sql(url, "CREATE TABLE page (url text PRIMARY KEY)")
    sessions = [connect(url) for _ in range(100)]
    for number, session in enumerate(sessions):
        session.execute(f"BEGIN; INSERT INTO page SELECT md5(g || '-{number}') || repeat('x', {padding}) FROM generate_series(1, 1250) g")
    [part] = c.json("db", "show", name)["partitions"]
    c("db", "move", name, "--partition", part["id"], "--to", next(it for it in part["replicas"] if it != part["leader"]), "--wait")
    return sum(outcome(session, "COMMIT") != "COMMIT" for session in sessions)


with Cluster("--node-cores", 3, "--node-memory", "6GiB") as c:
    c("fleet", "autopilot", "off")
    assert aborted(c, "short", 0) == 0, "the control failed"
    count = aborted(c, "long", 2300)
verdict(count, f"the move aborted {count} of 100 transactions")
