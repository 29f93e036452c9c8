#!/usr/bin/python3
"""A reader of 0.7 s gets 40001 if its leader's node is told to stop, though its client is at another node. A writer as long commits.

Promise (docs/promises.md): "A node that is told to stop lets short transactions finish".

Cause: a drain has a reader give way after 40 ms and then does not wait for it, since it can go on at this node without a leader
(transaction/src/handover.rs). But `Cluster::retire` does not wait for it either, and the process ends under it.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *


def outcome(c, url, statement):
    leader = c.leader("shop")
    pid = c.node(leader)["pid"]
    with connect(c.through(url, (leader + 1) % 3)) as db:
        db.execute(f"BEGIN; {statement}")
        os.kill(pid, signal.SIGTERM)
        time.sleep(0.7)
        try:
            db.execute(f"{statement}; COMMIT")
        except psycopg.OperationalError as error:
            return error.sqlstate
    return "no error"


seen = []
for statement in "UPDATE t SET v = 1", "SELECT sum(v) FROM t":
    with Cluster() as c:
        url = c.create("shop")
        sql(url, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)")
        seen.append(outcome(c, url, statement))
verdict(seen[1] == "40001", f"the writer got {seen[0]}, and the reader {seen[1]}")
