#!/usr/bin/python3
"""A statement takes a round trip for each key that it looks up, if its transaction was open while its leader was moved.

With millions of keys that is an hour in place of seconds, for which it keeps its locks.
Cause: journal/bugs/stand-in-was-not-asked.md. Control: the same statement with no move.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

KEYS = 5000


def seconds_to_insert(url, meanwhile):
    with contextlib.closing(connect(url)) as connection:
        connection.execute("BEGIN; INSERT INTO parent VALUES (0)")
        meanwhile()
        began = time.time()
        connection.execute(f"INSERT INTO child SELECT generate_series(1, {KEYS})")
        return time.time() - began


with Cluster("--node-cores", 2, "--node-memory", "1GiB", "--rtt", "1ms") as c:
    c("fleet", "autopilot", "off")
    url = c.create("shop")
    sql(url, f"CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent SELECT generate_series(1, {KEYS})")
    sql(url, "CREATE TABLE child (id int PRIMARY KEY REFERENCES parent)")
    partition, to = c.json("db", "show", "shop")["partitions"][0]["id"], (c.leader("shop") + 1) % 3
    plain = seconds_to_insert(url, lambda: None)
    carried = seconds_to_insert(url, lambda: c("db", "move", "shop", "--partition", partition, "--to", to, "--wait"))
verdict(carried > 2 + 5 * plain, f"{KEYS} keys took {plain:.2f} s, and {carried:.2f} s after a move")
