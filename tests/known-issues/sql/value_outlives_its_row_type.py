#!/usr/bin/python3
"""A row that was made before a field of its type changed type is still used, where PostgreSQL 15.20 gives 22P07.

Cause: a value does not say with which version of its type it was made.
Control: a row that is made after the change has the new type.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 1) as c:
    url = c.create("app", tps=100)
    sql(url, "CREATE TYPE pair AS (a int, b bytea)")
    sql(url, """CREATE FUNCTION later(p pair) RETURNS text LANGUAGE plpgsql
        AS $$ BEGIN ALTER TYPE pair ALTER ATTRIBUTE b TYPE text; RETURN p::text; END $$""")
    try:
        answer = sql(url, r"SELECT later(ROW(1, '\x41')::pair)")
    except psycopg.Error as error:
        answer = error.sqlstate
    sql(url, "ALTER TYPE pair ALTER ATTRIBUTE b TYPE text")
    assert sql(url, "SELECT ROW(1, 'A')::pair::text") == [("(1,A)",)]
verdict(answer != "22P07", f"it gives {answer}")
