#!/usr/bin/python3
"""A deferred trigger truncates a table after SET TRANSACTION READ ONLY, where PostgreSQL gives 25006.

Cause: journal/bugs/deferred-trigger-wrote-in-a-read-only-transaction.md.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 1, "--node-cores", 2, "--node-memory", "1GiB") as c:
    url = c.create("shop")
    sql(url, """CREATE TABLE t (id int); CREATE TABLE other AS SELECT 1 AS id;
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN TRUNCATE other; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER late AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION f()""")
    with connect(url) as session, contextlib.suppress(psycopg.errors.ReadOnlySqlTransaction):
        for statement in "BEGIN", "INSERT INTO t VALUES (1)", "SET TRANSACTION READ ONLY", "COMMIT":
            session.execute(statement)
    rows = sql(url, "TABLE other")
verdict(not rows, f"the other table has {rows}")
