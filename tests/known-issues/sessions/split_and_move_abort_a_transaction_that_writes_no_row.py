#!/usr/bin/python3
"""A transaction that stays open through both a split and a planned move gets 40001 if it notifies, or then takes an id or a session's advisory lock.

Cause: journal/bugs/hangs-in-drains-and-splits.md. Controls: a split alone, and a move alone.
"""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

LAST = ["NOTIFY news", "SELECT pg_current_xact_id()", "SELECT pg_advisory_lock(1)"]


def aborted(steps):
    url, failed = c.create(steps, 10, "10MB"), []
    sql(url, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)")
    clients = [connect(url) for _ in LAST]
    for client in clients:
        client.execute("BEGIN; SELECT count(*) FROM t")
    for step in steps.split("_"):
        if step == "split":
            c.split(steps, 3)
            continue
        for it in c.json("db", "show", steps)["partitions"]:
            c("db", "move", steps, "--partition", it["id"], "--to", (it["leader"] + 1) % 3, "--wait")
    for client, last in zip(clients, LAST):
        try:
            client.execute(last)
            client.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            failed.append((steps, last))
    return failed


with Cluster() as c, ThreadPoolExecutor(4) as pool:
    split, move, *both = pool.map(aborted, ["split", "move", "split_move", "move_split"])
    print("alone:", split + move)
verdict(any(both), f"aborted: {both}")
