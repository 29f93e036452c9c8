#!/usr/bin/python3
"""A job holds pg_advisory_xact_lock. After a split and then a planned move of the leaders, a second job gets the lock before the first is told.

Promises: a planned move ends no advisory lock (docs/promises.md), and FENCE-2. Cause: the split marks the holder as wounded and spares its
advisory lock, but a handover (transfer/succession.rs) carries no wounded transaction. Controls: the split alone, and the move alone.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *


def is_freed(name, splits, moves):
    url = c.create(name)
    sql(url, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)")
    with contextlib.closing(connect(url)) as job:
        job.execute("BEGIN; SELECT pg_advisory_xact_lock(7)")
        splits and c.split(name, 3)
        for it in c.json("db", "show", name)["partitions"] * moves:
            c("db", "move", name, "--partition", it["id"], "--to", (it["leader"] + 1) % 3, "--wait")
        return sql(url, "SELECT pg_try_advisory_xact_lock(7)")[0][0]


with Cluster() as c:
    freed = {name: is_freed(name, *steps) for name, steps in {"move": (0, 1), "split": (1, 0), "both": (1, 1)}.items()}
verdict(freed["both"], f"a second job got the lock after: {freed}")
