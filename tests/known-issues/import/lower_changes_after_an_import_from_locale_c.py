#!/usr/bin/python3
"""`lower('É')` is 'É' in a PostgreSQL database with LOCALE 'C', and 'é' once that database has been imported.

Cause: `locale` (cli/src/import/source.rs) takes C for C.UTF-8, which also knows the case of letters beyond ASCII.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _source import source

with Cluster("--nodes", 1) as c, source() as url:
    sql(url, "CREATE TABLE t (id int PRIMARY KEY)")
    before = sql(url, "SELECT lower('É')")
    imported = c("db", "import", "shop", "--from", url, "--finish", timeout=45).split()[-1]
    after = sql(imported, "SELECT lower('É')")
verdict(before != after, f"lower gives {before} at the source, and {after} after the import")
