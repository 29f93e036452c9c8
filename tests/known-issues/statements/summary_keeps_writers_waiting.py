#!/usr/bin/python3
"""CREATE TABLE AS keeps the writers of the table that it reads waiting, until its transaction ends.

Cause: journal/summaries.md. Control: the same query alone, which gives way.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *


def holds_up_an_order(url, statement):
    with contextlib.closing(connect(url)) as report:
        report.execute(f"BEGIN; {statement}")
        try:
            sql(url, "SET lock_timeout = '5s'; INSERT INTO orders (total) VALUES (1)")
        except psycopg.errors.LockNotAvailable:
            return True
        return False


with Cluster("--nodes", 1) as c:
    url = c.create("shop")
    sql(url, "CREATE TABLE orders (id serial PRIMARY KEY, total int); INSERT INTO orders (total) SELECT generate_series(1, 5000)")
    assert not holds_up_an_order(url, "SELECT sum(total) FROM orders")
    shows = holds_up_an_order(url, "CREATE TABLE summary AS SELECT sum(total) FROM orders")
verdict(shows, f"an order {'waited' if shows else 'did not wait'} for 5 s behind a summary")
