#!/usr/bin/python3
"""SKIP LOCKED skips rows that an open transaction has claimed, where PostgreSQL has not locked them yet, or no longer.

1. A cursor FOR UPDATE claims its whole range at the first FETCH. PostgreSQL locks each row as it is fetched.
2. ROLLBACK TO keeps the claims that were made since the savepoint. PostgreSQL frees them.

Cause: a portal's scan is not told how many rows will be fetched, and a cursor is read to its end before a later write in any case
(backend/src/rows.rs) (1). A rollback to a savepoint reaches the leader only with the next statement, and frees no lock there (2).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

HOLDINGS = ["DECLARE c CURSOR FOR SELECT FROM job FOR UPDATE; FETCH c", "SAVEPOINT s; SELECT FROM job WHERE id = 1 FOR UPDATE; ROLLBACK TO s"]


def given(url, holding):
    with connect(url) as holder:
        holder.execute(f"BEGIN; {holding}")
        return len(sql(url, "SELECT id FROM job FOR UPDATE SKIP LOCKED"))


with Cluster() as c:
    url = c.create("app")
    sql(url, "CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job SELECT generate_series(1, 20)")
    counts = [given(url, holding) for holding in HOLDINGS]
verdict(counts != [19, 20], f"SKIP LOCKED gave {counts} rows, where PostgreSQL gives [19, 20]")
