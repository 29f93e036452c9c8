#!/usr/bin/python3
"""Before its transaction changes the schema, a cursor that reads the catalog is read to its end, with the locks and effects of all its rows.

Promise (docs/sessions.md): cursors and portals behave as PostgreSQL's, which has each lock and effect when its row is fetched.

Trigger: DECLARE a cursor that reads pg_class, then CREATE TABLE. A cursor FOR UPDATE then claims all its rows, and SKIP LOCKED skips them. One that takes a
session's advisory lock in WHERE gets 0A000. So it is for any such cursor whose before-images would pass 1 GiB, or find no room on disk.

Cause: the catalog's rows are made from the transaction's present catalog, and have no before-images. See Portal::outlasts.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *


def declare(session, clause):
    session.execute(f"BEGIN; DECLARE c CURSOR FOR SELECT FROM job WHERE EXISTS (TABLE pg_class) {clause}; FETCH c; CREATE TABLE other ()")


with Cluster() as c:
    url = c.create("shop")
    sql(url, "CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job SELECT generate_series(1, 20)")
    seen = []
    with connect(url) as session:
        declare(session, "FOR UPDATE")
        given = len(sql(url, "SELECT id FROM job FOR UPDATE SKIP LOCKED"))
        if given != 19:
            seen.append(f"SKIP LOCKED gave {given} rows, where PostgreSQL gives 19")
        session.execute("ROLLBACK")
        declare(session, "AND pg_try_advisory_lock(id)")
        try:
            session.execute("FETCH ALL c")
        except psycopg.errors.FeatureNotSupported:
            seen.append("0A000 for a lock in WHERE")
    verdict(seen, "; ".join(seen) or "no cursor was read ahead")
