#!/usr/bin/python3
"""`pg_get_viewdef` gets 0A000, which stops pg_dump, for two rare uses of the whole row of a table that has changed since the view was made.

Promise (docs/promises.md): "Answers, types and SQLSTATEs are PostgreSQL's".

Cause (crates/sql/src/system/view.rs): where a table's columns are taken by their places, it can only be restated as a subquery of its
old columns, and the whole row of that would lack the newer ones.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

SCHEMA = """CREATE TABLE a (id int); CREATE TABLE b (k int);
    CREATE VIEW listed AS SELECT y FROM (a JOIN b ON to_json(a)::text <> '') j (x, y);
    CREATE VIEW passed_on AS SELECT (r).*, to_json(r) FROM (SELECT a AS r FROM a) s;
    ALTER TABLE a ADD n int"""

with Cluster("--nodes", 1) as c:
    url, refused = c.create("app"), []
    sql(url, SCHEMA)
    for view in ["listed", "passed_on"]:
        try:
            sql(url, f"SELECT pg_get_viewdef('{view}'::regclass)")
        except psycopg.errors.FeatureNotSupported:
            refused.append(view)
    verdict(refused, f"0A000 for {refused}")
