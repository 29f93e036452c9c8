#!/usr/bin/python3
"""An import of one table with a primary key and a text column fails with: "pg_toast_..._index" is an index.

Cause: the search for faults (cli/src/import/source.rs) has `pg_get_replica_identity_index(c.oid)` in a WHERE clause.
PostgreSQL may compute that for any row of pg_class, before the join, and it fails for an index.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _source import source

with Cluster("--nodes", 1) as c, source() as url:
    sql(url, "CREATE TABLE t (id int PRIMARY KEY, a text)")
    said = c("db", "import", "shop", "--from", url, "--finish", check=False, timeout=45)
    shows = "is an index" in said
    assert shows or not said.startswith("[exit"), said
verdict(shows, said.splitlines()[-1] if shows else "the import succeeded")
