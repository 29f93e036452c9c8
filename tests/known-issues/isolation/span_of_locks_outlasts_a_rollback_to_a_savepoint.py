#!/usr/bin/python3
"""ROLLBACK TO keeps the claims on very many rows of a table, if the transaction had claimed many there before the savepoint.

Cause: 65,536 locks on keys, or 256 on ranges, are replaced by one that spans them, to bound their memory. A span remembers only its first
1,024 locks on keys, or 128 on ranges. If it stands for more from before the savepoint, it cannot be undone (UNDO-4 in transaction/src/locks/savepoints.rs).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

KEPT, ROWS = 150, 300

with Cluster() as c:
    url = c.create("app")
    sql(url, f"CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job SELECT generate_series(1, {KEPT + ROWS})")
    with connect(url) as holder:
        holder.execute("BEGIN")
        for row in range(1, KEPT + ROWS + 1):
            if row == KEPT + 1:
                holder.execute("SAVEPOINT s")
            holder.execute(f"SELECT FROM job WHERE id >= {row} AND id < {row + 1} FOR UPDATE")
        holder.execute("ROLLBACK TO s")
        given = len(sql(url, "SELECT id FROM job FOR UPDATE SKIP LOCKED"))
verdict(given != ROWS, f"SKIP LOCKED gave {given} rows, where PostgreSQL gives {ROWS}")
