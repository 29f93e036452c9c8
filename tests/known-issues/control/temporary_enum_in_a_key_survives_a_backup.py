#!/usr/bin/python3
"""A temporary enum that a permanent table's primary key uses comes back from a backup as a permanent type, and its column stays.

Promise: docs/backups.md: "Temporary objects are left out, with what would go when their sessions end". The end of the session drops the column.

Cause: a backup copies rows under their keys, so it cannot drop a column of the key (`spare_key` in sql/src/ddl/archive.rs). A fix would have to rewrite the table after
the restore and before the database is served, and a restore runs no SQL. Nothing is lost, and `DROP TYPE pg_temp_type_OID CASCADE` gives what was promised.
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster() as c:
    (vault := c.scratch / "vault").mkdir()
    c("fleet", "backups", "--to", vault, "--every", "never")
    with connect(c.create("shop")) as session:
        session.execute("CREATE TEMP TABLE first (); CREATE TYPE pg_temp.mood AS ENUM ('glad'); CREATE TABLE t (feeling mood PRIMARY KEY, n int); INSERT INTO t VALUES ('glad', 1)")
        c("db", "backup", "shop")
    rows = sql(c("db", "restore", "again", "--from", "shop"), "TABLE t")
    verdict(rows != [(1,)], f"the restored table has {rows}")
