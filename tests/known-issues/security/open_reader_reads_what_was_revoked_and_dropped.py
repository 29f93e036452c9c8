#!/usr/bin/python3
"""Until `fleet upgrade`, a transaction on an older snapshot still reads a table whose privilege was revoked, if that has then been dropped.

Cause: only format 11 records that (sql/src/catalog/narrowings.rs). Control: the same without the drop.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from statements._compare import ask


def answer_after(change):
    sql(url, "GRANT SELECT ON pay, news TO clerk")
    with connect(url, user="clerk", password="a-long-enough-word") as clerk:
        clerk.execute("BEGIN; TABLE news")
        sql(url, f"UPDATE news SET n = n + 1; REVOKE SELECT ON pay FROM clerk; {change}")
        return ask(clerk, "TABLE pay")


with Cluster.sample(10) as c:
    url = c.create("app", tps=1, size="10MB")
    sql(url, "CREATE ROLE clerk LOGIN PASSWORD 'a-long-enough-word'; CREATE TABLE pay AS SELECT 100; CREATE TABLE news AS SELECT 1 AS n")
    assert answer_after("") == "40001"
    answer = answer_after("DROP TABLE pay")
verdict(answer == [(100,)], f"the revoked reader is answered {answer}")
