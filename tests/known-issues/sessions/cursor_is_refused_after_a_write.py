#!/usr/bin/python3
"""After its transaction has written, a cursor gets 0A000 for rows whose side effects cannot be put off.

Promise (docs/sessions.md): cursors and portals behave as PostgreSQL's. PostgreSQL 15 gives the rows, and has each effect when its row is fetched.

Trigger: DECLARE, a write, then FETCH, where the query takes a session's advisory lock in WHERE, calls `setval` around a subquery, or calls
`set_config`. No wrong row is given: it is a refusal. (371472b gave the rows, but had the effects of all of them at the write, fetched or not.)

Cause: a cursor cannot read past its own transaction's later writes, so Worker::finish_portals (backend/src/rows.rs) runs it to its end before a
write. Only outputs without a subquery can wait for their fetch (Query::can_wait); any other lasting effect meets Session::refuse_if_reading_ahead.
A fix needs reads as of an earlier statement of the transaction.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

QUERIES = [
    "SELECT id FROM job WHERE pg_try_advisory_lock(id)",
    "SELECT setval('turn', (SELECT max(id) FROM job other WHERE other.id <= job.id)) FROM job",
    "SELECT set_config('app.job', id::text, true) FROM job",
]

with Cluster() as c:
    url = c.create("shop")
    sql(url, "CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job VALUES (1), (2), (3); CREATE SEQUENCE turn")
    seen = []
    for query in QUERIES:
        with connect(url) as session:
            session.execute(f"BEGIN; DECLARE c CURSOR FOR {query}; DELETE FROM job")
            try:
                assert session.execute("FETCH ALL c").rowcount == 3
            except psycopg.errors.FeatureNotSupported:
                seen.append(f"0A000 for {query}")
            session.execute("ROLLBACK; SELECT pg_advisory_unlock_all()")
    verdict(seen, "; ".join(seen) or "every cursor gave its rows")
