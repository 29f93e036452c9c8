#!/usr/bin/python3
"""Promise: "If its role has lost anything, its next statement gets 40001" (docs/roles.md). Not after a planned move.
Cause: backend/src/roles.rs skips the check at a deposed leader. Control: the same with no move."""
import sys
from pathlib import Path
sys.path[:0] = [str(Path(__file__).resolve().parent.parent)]
from cluster import *

def reads(c, url, moves):
    sql(url, "GRANT SELECT ON news, pay TO clerk")
    with connect(make_conninfo(url, user="clerk", password="a-long-enough-word")) as clerk:
        clerk.execute("BEGIN; TABLE news")
        sql(url, "UPDATE news SET n = n + 1")
        if moves:
            it = c.json("db", "show", "shop")["partitions"][0]
            c("db", "move", "shop", "--partition", it["id"], "--to", (it["leader"] + 1) % 3, "--wait")
        sql(url, "REVOKE SELECT ON pay FROM clerk")
        try:
            return clerk.execute("TABLE pay").fetchall()
        except psycopg.Error:
            return []

with Cluster() as c:
    url = c.create("shop")
    sql(url, "CREATE ROLE clerk LOGIN PASSWORD 'a-long-enough-word'; CREATE TABLE news AS SELECT 1 n; CREATE TABLE pay AS SELECT 100 a")
    assert not reads(c, url, False)
    seen = reads(c, url, True)
    verdict(bool(seen), f"after a move and a REVOKE the clerk reads {seen}")
