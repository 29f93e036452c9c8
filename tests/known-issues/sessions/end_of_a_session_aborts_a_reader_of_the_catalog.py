#!/usr/bin/python3
"""A transaction that has asked the catalog for a table gets 40001 at its first write, if a session with a temporary table of that name ends in between.

Promise (docs/compatibility.md): SQLAlchemy's own tests score as listed. Its `drop_all` met this once in `make suites`, with one client that had just closed a connection.

Cause: a session's temporary objects are dropped after its client has gone (`clean_up` in gateway/src/temporary.rs), and that is a change of
the schema like any other. A reader of the catalog gives way to it, and then cannot write. Nothing of the transaction is applied.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

LOOK = "SELECT pg_table_is_visible(oid) FROM pg_class WHERE relname = 'staging'"

with Cluster("--nodes", 1) as c:
    url = c.create("app")
    sql(url, "CREATE VIEW one AS SELECT 1")
    leaving, staying = connect(url), connect(url)
    leaving.execute("CREATE TEMP TABLE staging ()")
    staying.execute("BEGIN")
    staying.execute(LOOK)
    leaving.close()
    end = time.time() + 20
    while sql(url, LOOK) and time.time() < end:
        time.sleep(0.1)
    try:
        state = staying.execute("DROP VIEW one; COMMIT").statusmessage
    except psycopg.errors.SerializationFailure as error:
        state = error.sqlstate
    verdict(state == "40001", f"DROP VIEW ended in {state}")
