#!/usr/bin/python3
"""A view's call of a polymorphic function goes to a later overload once its dump is restored, as with PostgreSQL's own dumps.

Cause: no cast of an argument can prefer the polymorphic one (`spell_arguments`, in sql/src/system/explicit.rs).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 1) as c:
    url, copy = c.create("app"), c.create("copy")
    sql(url, "CREATE FUNCTION f(anyelement) RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE VIEW v AS SELECT f(0)")
    sql(url, "CREATE FUNCTION f(int) RETURNS int RETURN 2")
    subprocess.run(["psql", copy], input=subprocess.check_output(["pg_dump", "--no-owner", url]), stdout=subprocess.DEVNULL, check=True)
    here, there = sql(url, "TABLE v"), sql(copy, "TABLE v")
    verdict(here != there, f"the view gives {here}, and {there} after a restore")
