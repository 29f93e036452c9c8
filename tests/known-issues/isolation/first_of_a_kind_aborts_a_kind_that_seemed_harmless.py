#!/usr/bin/python3
"""The very first transaction of a kind can meet one of a known kind so that each writes the table that the other has read. One gets 40001.

Cause: journal/bugs/first-of-a-kind-met-a-harmless-kind.md. Control: once that has been seen, the two kinds are kept apart.
"""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

KNOWN = ["SELECT sum(sold) FROM stock", "INSERT INTO baskets DEFAULT VALUES"]
NEW = ["SELECT count(*) FROM baskets", "UPDATE stock SET sold = sold + 1"]


def commits(kind, pause=0.0):
    with connect(url) as client:
        try:
            with client.transaction():
                client.execute(kind[0])
                time.sleep(pause)
                client.execute(kind[1])
            return True
        except psycopg.errors.SerializationFailure:
            return False


with Cluster() as c, ThreadPoolExecutor(2) as pool:
    url = c.create("shop")
    sql(url, "CREATE TABLE stock AS SELECT 0 sold; CREATE TABLE baskets (id serial PRIMARY KEY)")
    assert all(commits(KNOWN) for _ in range(30))
    rounds = [all(list(pool.map(commits, [KNOWN, NEW], [0.08, 0.08]))) for _ in range(12)]
assert any(rounds[6:])
verdict(not rounds[0], f"both committed, in each round: {rounds}")
