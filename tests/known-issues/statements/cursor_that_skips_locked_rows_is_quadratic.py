#!/usr/bin/python3
"""Fetching 40,000 rows, 100 at a time, from a cursor FOR UPDATE SKIP LOCKED takes many times as long as it did, on an idle database.

Promise: what worked in the released build goes on working. Cause: `validate_resumed_searches` (sql/src/execute/search/mod.rs)
reads all that the cursor has passed again after each FETCH, even if nothing has committed. Control: its own first fetches.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster() as c, connect(c.create("app")) as k:
    k.execute("CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job SELECT generate_series(1, 40000)")
    k.execute("BEGIN; DECLARE jobs CURSOR FOR SELECT id FROM job ORDER BY id FOR UPDATE SKIP LOCKED")
    times = []
    for _ in range(400):
        began = time.time()
        assert len(k.execute("FETCH 100 jobs").fetchall()) == 100
        times.append(time.time() - began)
    k.execute("COMMIT")
# A busy machine can only add to a time.
first, last = min(times[:40]), min(times[-40:])
verdict(last > 3 * first, f"a fetch took {first * 1000:.1f} ms at first and {last * 1000:.1f} ms at last, {sum(times):.1f} s in all")
