#!/usr/bin/python3
"""SKIP LOCKED skips a row that an open transaction has locked on its way, and neither changed nor been given. PostgreSQL gives the row.

A worker is told that nothing is left, until that transaction ends. No job is lost or given twice.

1. `UPDATE ... WHERE id = 1 AND state = 'other'` matches nothing.
2. On a split database, `ORDER BY id DESC LIMIT 1 FOR UPDATE` gives one row, and has locked the last of every partition.
3. The table has over 60 columns, and a writer has only read its rows.

Cause: a scan that expects to keep all that it reads takes the claim's own lock at once (sql/src/plan/scan.rs, `exact`), so that lock
is not marked as taken in passing (1, 2). A wide table has no bits to spare for the marks (sql/src/plan/marks.rs) (3).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *


def given(url, table, holding):
    with connect(url) as holder:
        holder.execute(f"BEGIN; INSERT INTO log VALUES (1); {holding}")
        return len(sql(url, f"SELECT id FROM {table} FOR UPDATE SKIP LOCKED"))


with Cluster() as c:
    url = c.create("app")
    sql(url, "CREATE TABLE log (n int); CREATE TABLE job (id int PRIMARY KEY, state text); INSERT INTO job SELECT generate_series(1, 20), 'new'")
    sql(url, f"CREATE TABLE wide (id int PRIMARY KEY, {', '.join(f'c{n} int' for n in range(70))}); INSERT INTO wide SELECT generate_series(1, 20)")
    counts = [given(url, "job", "UPDATE job SET state = 'x' WHERE id = 1 AND state = 'other'")]
    c.split("app", 3)
    counts += [given(url, "job", "SELECT FROM job ORDER BY id DESC LIMIT 1 FOR UPDATE"), given(url, "wide", "SELECT * FROM wide")]
verdict(counts != [20, 19, 20], f"SKIP LOCKED gave {counts} rows, where PostgreSQL gives [20, 19, 20]")
