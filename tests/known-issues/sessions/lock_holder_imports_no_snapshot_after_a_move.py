#!/usr/bin/python3
"""After a planned move, a session that holds an advisory lock cannot import a snapshot from before it (22023).

Cause: journal/bugs/snapshot-was-not-imported-through-another-cell.md. Controls: it can before the move, and a session without a lock can afterwards.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"


def imported(first):
    with contextlib.closing(connect(url)) as worker:
        worker.execute(first)
        worker.execute(BEGIN)
        try:
            return worker.execute(f"SET TRANSACTION SNAPSHOT '{snapshot}'").statusmessage
        except psycopg.Error as error:
            return error.sqlstate


with Cluster() as c:
    url, lock = c.create("shop"), "SELECT pg_advisory_lock_shared(1)"
    with connect(url) as exporter:
        exporter.execute(BEGIN)
        snapshot = exporter.execute("SELECT pg_export_snapshot()").fetchone()[0]
        assert imported(lock) == "SET"
        it = c.json("db", "show", "shop")["partitions"][0]
        c("db", "move", "shop", "--partition", it["id"], "--to", (it["leader"] + 1) % 3, "--wait")
        assert imported("SELECT") == "SET"
        told = imported(lock)
verdict(told != "SET", f"the holder's import got {told}")
