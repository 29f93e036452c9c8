#!/usr/bin/python3
"""`#=` on a table's whole row gives a field that breaks its domain, where PostgreSQL gives 23514.

Probable cause: that row is typed as a record, so `domain_of_field` (sql/src/bind/domain.rs) finds no fields.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster() as c, connect(c.create("shop")) as session:
    session.execute("CREATE EXTENSION hstore; CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TABLE t (d positive); INSERT INTO t VALUES (1)")
    try:
        rows = session.execute("SELECT (t #= 'd=>0')::text FROM t").fetchall()
    except psycopg.errors.CheckViolation:
        rows = []
verdict(bool(rows), f"the rows are {rows}")
