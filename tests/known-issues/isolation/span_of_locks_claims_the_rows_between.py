#!/usr/bin/python3
"""SKIP LOCKED skips rows that nobody has claimed, if they lie between very many that one transaction has.

Cause: 65,536 locks on keys, or 256 on ranges, are replaced by one that spans them, to bound their memory (SPAN_WEIGHT in
transaction/src/locks/mod.rs). A span does not know which of its rows were claimed.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

CLAIMED = 300

with Cluster() as c:
    url = c.create("app")
    sql(url, f"CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job SELECT generate_series(1, {2 * CLAIMED})")
    with connect(url) as holder:
        holder.execute("BEGIN")
        for row in range(1, 2 * CLAIMED, 2):
            holder.execute(f"SELECT FROM job WHERE id >= {row} AND id < {row + 1} FOR UPDATE")
        given = len(sql(url, "SELECT id FROM job FOR UPDATE SKIP LOCKED"))
verdict(given != CLAIMED, f"SKIP LOCKED gave {given} rows, where PostgreSQL gives {CLAIMED}")
