#!/usr/bin/python3
"""A materialized view gets other rows if it reads another through a function that catches every error.

Cause: a view is put off only if filling it fails (cli/src/import/schema.rs).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _source import source

with Cluster("--nodes", 1) as c, source() as url:
    sql(url, """CREATE MATERIALIZED VIEW z AS SELECT 1 AS n;
        CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE z); EXCEPTION WHEN OTHERS THEN RETURN -1; END';
        CREATE MATERIALIZED VIEW a AS SELECT f()""")
    rows = sql(c("db", "import", "shop", "--from", url, "--finish"), "TABLE a")
verdict(rows != [(1,)], f"the source has 1, and the import {rows}")
