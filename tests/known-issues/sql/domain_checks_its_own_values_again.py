#!/usr/bin/python3
"""A value that is already of a domain is refused by that domain's NOT VALID check when it is copied to another column.

Cause: a table's writer checks each value of such a column, wherever it came from (sql/src/write/writer.rs).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 1) as c, connect(c.create("app")) as session:
    session.execute("CREATE DOMAIN quantity AS int; CREATE TABLE t (q quantity); CREATE TABLE archive (q quantity)")
    session.execute("INSERT INTO t VALUES (0)")
    session.execute("ALTER DOMAIN quantity ADD CHECK (VALUE > 0) NOT VALID")
    try:
        session.execute("INSERT INTO archive SELECT q FROM t")
    except psycopg.errors.CheckViolation as error:
        verdict(True, error.diag.message_primary)
    verdict(False, "the value was copied")
