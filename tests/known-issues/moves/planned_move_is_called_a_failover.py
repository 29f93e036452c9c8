#!/usr/bin/python3
"""A writer that a planned move of its leader aborts is told that it "was lost in a failover", though no node has failed.

A move should have a message of its own, and its own cause in `db explain`.

Cause: a leader does not record why it was deposed, so all that it held fails with `LeaderLost` (transaction/src/leader.rs).
Soon it is gone altogether, and the gateway can only tell that nobody has the transaction (gateway/src/outcome.rs).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster() as c:
    c("fleet", "autopilot", "off")
    url, message = c.create("app"), "no error"
    sql(url, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)")
    [partition] = c.json("db", "show", "app")["partitions"]
    heir = next(node for node in partition["replicas"] if node != partition["leader"])
    with connect(url) as writer:
        writer.execute("BEGIN; UPDATE t SET v = 1")
        c("db", "move", "app", "--partition", partition["id"], "--to", heir, "--wait")
        try:
            writer.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            message = error.diag.message_primary
verdict("failover" in message, f"after a planned move the writer got: {message}")
