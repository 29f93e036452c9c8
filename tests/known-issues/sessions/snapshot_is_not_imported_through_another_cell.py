#!/usr/bin/python3
"""After a change of cells, a snapshot from before it cannot be imported (22023) through a node outside the former cell, so `pg_dump --jobs` fails there.

Promises: docs/promises.md "An exported snapshot can be imported after a move, a split or a merge".
Cause: `find_export` (coordinator/src/import.rs) asks only the present replicas and the nodes that the gateway is linked to just then.
Controls: every node imports it before the move, and after a move within the cell.
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *


def imported(url, snapshot):
    with contextlib.closing(connect(url)) as worker:
        worker.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
        try:
            return worker.execute(f"SET TRANSACTION SNAPSHOT '{snapshot}'").statusmessage
        except psycopg.Error as error:
            return error.sqlstate


with Cluster("--nodes", 6, "--zones", 3, "--cell-nodes", 3) as c:
    c("fleet", "autopilot", "off")
    seen = {}
    for name in ["leader", "cell"]:
        url = c.create(name, size="100MB", tps=100)
        sql(url, "CREATE TABLE t AS SELECT 1 a")
        urls = [c.through(url, i) for i in range(6)]
        with contextlib.closing(connect(urls[0])) as exporter:
            exporter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
            snapshot = exporter.execute("SELECT pg_export_snapshot()").fetchone()[0]
            assert {imported(it, snapshot) for it in urls} == {"SET"}
            db = c.json("db", "show", name)
            it = db["partitions"][0]
            to = ["--cell", 1 - db["cell"]] if name == "cell" else ["--partition", it["id"], "--to", it["leader"] // 3 * 3 + (it["leader"] + 1) % 3]
            c("db", "move", name, *to, "--wait")
            time.sleep(4)
            [sql(it, "TABLE t") for it in urls]
            seen[name] = [imported(it, snapshot) for it in urls]
            exporter.execute("TABLE t")
assert set(seen["leader"]) == {"SET"}, seen
verdict(set(seen["cell"]) != {"SET"}, f"imports through nodes 0 to 5, after a change of: {seen}")
