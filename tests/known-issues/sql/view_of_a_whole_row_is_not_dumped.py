#!/usr/bin/python3
"""`pg_get_viewdef` gets 0A000, which stops pg_dump, for a rare use of the whole row of a table that has changed since the view was made.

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
    ALTER TABLE a ADD n int"""

with Cluster("--nodes", 1) as c:
    url, is_refused = c.create("app"), False
    sql(url, SCHEMA)
    try:
        sql(url, "SELECT pg_get_viewdef('listed'::regclass)")
    except psycopg.errors.FeatureNotSupported:
        is_refused = True
    verdict(is_refused, "0A000" if is_refused else "the view was restated")
