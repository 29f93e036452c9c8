#!/usr/bin/python3
"""A split gives 40001 to a transaction that has done nothing but take `pg_advisory_xact_lock`.

Control: the same transaction outlasts a move of the leader.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *


def ask(connection, statement):
    try:
        result = connection.execute(statement)
        return result.fetchall() if result.description else result.statusmessage
    except psycopg.Error as error:
        return error.sqlstate or "lost"


def ending(url, between):
    with contextlib.closing(connect(url)) as holder:
        holder.execute("BEGIN"), holder.execute("SELECT pg_advisory_xact_lock(1)")
        between()
        return ask(holder, "SELECT count(*) FROM t"), ask(holder, "COMMIT")


with Cluster() as c:
    c("fleet", "autopilot", "off")
    url = c.create("app")
    sql(url, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)")
    partition = c.json("db", "show", "app")["partitions"][0]
    moved = ending(url, lambda: c("db", "move", "app", "--partition", partition["id"], "--to", (partition["leader"] + 1) % 3, "--wait"))
    assert moved == ([(100,)], "COMMIT"), moved
    split = ending(url, lambda: c.split("app", 2))
verdict("40001" in split, f"after a split, its next query and its COMMIT give {split}")
