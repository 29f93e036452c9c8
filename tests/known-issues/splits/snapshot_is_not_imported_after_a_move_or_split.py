#!/usr/bin/python3
"""A snapshot that was exported before a move or a split cannot be imported after it (22023), so `pg_dump --jobs` fails if one comes while it reads the schema.

Cause, for a split: `import_view` (transaction/src/reading/exported.rs) takes an exported view only under the same version of the layout.
Control: the same with nothing in between.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *


def ask(connection, statement):
    try:
        result = connection.execute(statement)
        return result.fetchall() if result.description else result.statusmessage
    except psycopg.Error as error:
        return error.sqlstate or "lost"


def imported(url, between):
    with contextlib.closing(connect(url)) as exporter, contextlib.closing(connect(url)) as worker:
        exporter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; TABLE t")
        snapshot = exporter.execute("SELECT pg_export_snapshot()").fetchone()[0]
        between()
        assert ask(exporter, "SELECT count(*) FROM t") == [(100,)], "the exporter was aborted"
        worker.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
        return ask(worker, f"SET TRANSACTION SNAPSHOT '{snapshot}'")


with Cluster() as c:
    c("fleet", "autopilot", "off")
    url = c.create("app")
    sql(url, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)")
    assert imported(url, lambda: None) == "SET"
    partition = c.json("db", "show", "app")["partitions"][0]
    moved = imported(url, lambda: c("db", "move", "app", "--partition", partition["id"], "--to", (partition["leader"] + 1) % 3, "--wait"))
    split = imported(url, lambda: c.split("app", 2))
verdict((moved, split) != ("SET", "SET"), f"the import gives {moved} after a move, and {split} after a split")
