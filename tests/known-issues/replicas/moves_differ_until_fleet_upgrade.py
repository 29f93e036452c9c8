#!/usr/bin/python3
"""Until `fleet upgrade` has left format 7, a planned move fails the export and the import of snapshots. It also tries for a difference in ROLLBACK TO and SKIP LOCKED.

Cause: the calls that mend these are of formats 8 and 9, and a node of the former release would not understand them. Control: the same after `fleet upgrade`.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ"


def fails(client, statement):
    try:
        client.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate


def differences(name):
    url = c.create(name, 10, "10MB")
    sql(url, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
    holder, exporter, late, other = (connect(url) for _ in range(4))
    exporter.execute(BEGIN)
    snapshot = exporter.execute("SELECT pg_export_snapshot()").fetchone()[0]
    holder.execute("BEGIN; SAVEPOINT s; SELECT FROM t WHERE id = 1 FOR UPDATE")
    late.execute(f"{BEGIN}; SELECT FROM t WHERE id = 2")
    it = c.json("db", "show", name)["partitions"][0]
    c("db", "move", name, "--partition", it["id"], "--to", (it["leader"] + 1) % 3, "--wait")
    holder.execute("ROLLBACK TO s")
    seen = {
        "ROLLBACK TO": fails(other, "SELECT FROM t WHERE id = 1 FOR UPDATE NOWAIT"),
        "SKIP LOCKED": not other.execute("SELECT id FROM t WHERE id = 1 FOR UPDATE SKIP LOCKED").fetchall(),
        "export": fails(late, "SELECT pg_export_snapshot()"),
        "import": fails(other, f"{BEGIN} READ ONLY; SET TRANSACTION SNAPSHOT '{snapshot}'"),
    }
    for client in holder, exporter, late, other:
        client.close()
    return {what: how for what, how in seen.items() if how}


with Cluster.sample(7) as c:
    before = differences("before")
    c("fleet", "upgrade")
    assert not (after := differences("after")), after
verdict(bool(before), f"after a move: {before}")
