#!/usr/bin/python3
"""After a planned move, an open transaction's DELETE FROM t; INSERT of 20,000 rows takes many times as long as in the released build.

Promise: clients do not notice a planned move. Cause: STAND-IN-3 asks the stand-in about each key that is inserted within a held range,
one round trip each (transaction/src/transaction.rs:976). Control: the same without the move.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

FILL, times = "INSERT INTO t SELECT g, g FROM generate_series(1, 20000) g", []
with Cluster() as c, connect(c.create("app")) as k:
    k.execute("CREATE TABLE log (n int); CREATE TABLE t (id int PRIMARY KEY, v int);" + FILL)
    for moves in 0, 1:
        k.execute("BEGIN; INSERT INTO log VALUES (1)")
        for it in c.json("db", "show", "app")["partitions"] * moves:
            c("db", "move", "app", "--partition", it["id"], "--to", (it["leader"] + 1) % 3, "--wait")
        began = time.time()
        k.execute("DELETE FROM t;" + FILL + "; COMMIT")
        times.append(time.time() - began)
verdict(times[1] > 10 * times[0], f"the reload took {times[0]:.2f} s, and {times[1]:.2f} s after a move")
