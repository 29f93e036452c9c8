#!/usr/bin/python3
"""A session's temporary objects stay if one is an enum in a permanent table's primary key, and that table cannot be rewritten.

Promise: they go with the session, as in PostgreSQL, and a restore leaves them out (docs/backups.md). It makes this one permanent instead.

The table has an index entry of nearly 8 KiB. A full database does it too, and so does a unique index whose concurrent build was cancelled before it met duplicates.

Cause: rows are stored under their primary key. To drop that rewrites the table and builds all its indexes again (`Task::Rewrite` in sql/src/ddl/job.rs), which can fail.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster() as c:
    session = connect(c.create("shop"))
    session.execute("CREATE TEMP TABLE staging (); CREATE TYPE pg_temp.mood AS ENUM ('sad', 'glad')")
    session.execute("CREATE TABLE t (feeling mood PRIMARY KEY, n int); INSERT INTO t VALUES ('sad', 1), ('glad', 1)")
    session.execute("CREATE INDEX ON t (repeat(n::text, 8185))")
    try:
        state = session.execute("DISCARD TEMP").statusmessage
    except psycopg.errors.ProgramLimitExceeded as error:
        state = error.sqlstate
    verdict(state == "54000", f"DISCARD TEMP, which is what the end of a session runs, ended in {state}")
