#!/usr/bin/python3
"""`db explain` says that no client was told to retry, though one was, while the node that told it does not answer.

Promise (docs/contention.md): `rookery db explain NAME` and `GET /v1/databases/NAME/aborts` "count every 40001 and 40P01 that reached a client".

A client of one node gets 40001. That node is then frozen, and another is asked.

Cause: each node keeps the counts of its own clients. The answer has no place to say that the survey left a node out, as that of `db sessions` has.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

NONE = "No client has lately been told to retry"

with Cluster() as c:
    c("fleet", "autopilot", "off")
    url = c.create("shop")
    sql(url, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)")
    silent = (c.leader("shop") + 1) % 3
    asked = ("--api", c.node(c.leader("shop"))["api"])
    with connect(c.through(url, silent)) as reader, contextlib.suppress(psycopg.errors.SerializationFailure):
        reader.execute("BEGIN; SELECT v FROM t WHERE id = 1")
        sql(url, "UPDATE t SET v = 2 WHERE id = 1")
        reader.execute("UPDATE t SET v = 3 WHERE id = 1; COMMIT")
    assert NONE not in c("db", "explain", "shop", *asked), "no abort was counted"
    c.signal(silent, signal.SIGSTOP)
    said = c("db", "explain", "shop", *asked)
    verdict(NONE in said and "did not answer" not in said, f"with that client's node frozen, it says: {said.splitlines()[-1]}")
