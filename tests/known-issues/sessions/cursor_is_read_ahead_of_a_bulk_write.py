#!/usr/bin/python3
"""Before its transaction writes one of its tables in bulk, a cursor is read to its end, with the locks and effects of all its rows.

Promise (docs/sessions.md): cursors and portals behave as PostgreSQL's, which has each lock and effect when its row is fetched.

Trigger: DECLARE, then COPY 200,000 rows into the cursor's table. A cursor FOR UPDATE then claims all its rows, and SKIP LOCKED skips them. One that takes a
session's advisory lock in WHERE gets 0A000. So it is after 16 MiB of smaller writes, and for a cursor on the catalog after DDL.

Cause: a cursor reads past later writes by their before-images (sql/src/execute/snapshot.rs), which cannot spill. See Portal::outlasts.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *


def load(session, query):
    session.execute(f"BEGIN; DECLARE c CURSOR FOR {query}; FETCH c")
    with session.cursor().copy("COPY job FROM STDIN") as copy:
        copy.write("".join(f"{row}\n" for row in range(100, 200_100)))


with Cluster() as c:
    url = c.create("shop")
    sql(url, "CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job SELECT generate_series(1, 20)")
    seen = []
    with connect(url) as session:
        load(session, "SELECT FROM job FOR UPDATE")
        given = len(sql(url, "SELECT id FROM job FOR UPDATE SKIP LOCKED"))
        if given != 19:
            seen.append(f"SKIP LOCKED gave {given} rows, where PostgreSQL gives 19")
        session.execute("ROLLBACK")
        load(session, "SELECT FROM job WHERE pg_try_advisory_lock(id)")
        try:
            session.execute("FETCH ALL c")
        except psycopg.errors.FeatureNotSupported:
            seen.append("0A000 for a lock in WHERE")
    verdict(seen, "; ".join(seen) or "no cursor was read ahead")
