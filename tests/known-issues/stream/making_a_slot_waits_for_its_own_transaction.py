#!/usr/bin/python3
"""`pg_create_logical_replication_slot` never returns if its own transaction has locked a published table, and the table's writers wait behind it.

Locking the tables, making the slot and copying them is how that function is given a consistent start. PostgreSQL answers at once.
It hangs too after `SELECT ... FOR SHARE`, or an UPDATE that found no row.

Promise: "Rookery follows PostgreSQL 15", and "this page lists every difference that we know of" (docs/compatibility.md).
Cause: the first slot switches the capture on in a transaction apart (services/backend/src/stream/upkeep.rs:79, from slots.rs:180), which locks every
published table. It waits for the caller's locks, and nothing knows that the caller waits for it. query/sql/src/system/replication.rs:142 refuses only writers.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _stream import *

SCHEMA = "CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION everything FOR ALL TABLES"


def outcome(url, first):
    with connect(url, options="-c statement_timeout=40s") as session:
        session.execute("BEGIN"), session.execute(first)
        try:
            session.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
            return "made"
        except psycopg.Error as error:
            return error.sqlstate


with Cluster("--nodes", 1) as c, Source() as pg:
    control, url = c.create("control"), c.create("shop")
    sql(pg.url("postgres", "postgres"), SCHEMA), sql(control, SCHEMA), sql(url, SCHEMA)
    assert outcome(pg.url("postgres", "postgres"), "LOCK t IN SHARE MODE") == outcome(control, "TABLE t") == "made", "the control failed"
    found = outcome(url, "LOCK t IN SHARE MODE")
verdict(found == "57014", "it was still waiting after 40 s" if found == "57014" else f"it was answered: {found}")
