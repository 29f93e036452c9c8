#!/usr/bin/python3
"""While its leaders' clocks differ, a moment of a split database can hold one session's commit without another's earlier one.

Promise: a moment is a prefix of the serial order, whatever the clocks do.
Cause: nothing passes between commits that share neither a session nor a partition, so only the clocks order their timestamps
(TIME-5 in transaction/src/commit/clock.rs). Control: the same commits from one session.
"""
import datetime, mmap, struct, sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

GREMLIN = Path(__file__).resolve().parents[3] / "target/quick/librookery_gremlin_preload.so"
PANEL_BYTES, CLOCK_ERROR_AT = 840 + 256 * 16, 8


def holes(name, is_one_session):
    url = c.create(name, tps=200, size="100MB")
    sql(url, "CREATE TABLE t (id int PRIMARY KEY)"), c.split(name, 2)
    for node, partition in enumerate(c.json("db", "show", name)["partitions"]):
        c("db", "move", name, "--partition", partition["id"], "--to", node, "--wait")
    c("db", "backup", name, "--force"), time.sleep(2)
    with connect(url) as session:
        for n in range(1, 201):
            insert = f"INSERT INTO t VALUES ({n})"
            session.execute(insert) if is_one_session else sql(url, insert)
            if n == 150:
                moment = datetime.datetime.now(datetime.timezone.utc).isoformat()
            time.sleep(0.01)
    time.sleep(2)
    return sql(c("db", "restore", f"{name}_then", "--from", name, "--at", moment), "SELECT coalesce(max(id), 0) - count(*) FROM t")[0][0]


with Cluster() as c:
    with open(c.node(1)["data_dir"] + ".gremlin", "w+b") as file:
        file.truncate(PANEL_BYTES)
        panel = mmap.mmap(file.fileno(), 0)
    c.kill(1), c.env.update(LD_PRELOAD=str(GREMLIN)), c.start(1), c.env.pop("LD_PRELOAD")
    assert c.all_up() and panel[0]
    struct.pack_into("q", panel, CLOCK_ERROR_AT, 1)
    c("fleet", "backups", "--to", c.scratch / "place", "--every", "24h")
    assert holes("control", True) == 0
    count = holes("app", False)
verdict(count > 0, f"the moment lacks {count} commits that were acknowledged before its last began")
