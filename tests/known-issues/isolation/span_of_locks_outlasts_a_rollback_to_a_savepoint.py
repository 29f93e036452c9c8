#!/usr/bin/python3
"""ROLLBACK TO keeps the claims on very many rows of a table, if the transaction had claimed one there before the savepoint.

Cause: 65,536 locks on keys, or 256 on ranges, are replaced by one that spans them, to bound their memory. A span that also stands for a
write from before the savepoint cannot be undone (UNDO-3 in transaction/src/locks/savepoints.rs).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

ROWS = 300

with Cluster() as c:
    url = c.create("app")
    sql(url, f"CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job SELECT generate_series(0, {ROWS})")
    with connect(url) as holder:
        holder.execute("BEGIN; DELETE FROM job WHERE id = 0; SAVEPOINT s")
        for row in range(1, ROWS + 1):
            holder.execute(f"SELECT FROM job WHERE id >= {row} AND id < {row + 1} FOR UPDATE")
        holder.execute("ROLLBACK TO s")
        given = len(sql(url, "SELECT FROM job FOR UPDATE SKIP LOCKED"))
verdict(given != ROWS, f"SKIP LOCKED gave {given} rows, where PostgreSQL gives {ROWS}")
