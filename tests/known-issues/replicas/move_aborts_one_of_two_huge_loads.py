#!/usr/bin/python3
"""A planned move of a leader gives 40001 to one of two open loads whose locks, over half a million in all, are on mingled keys.

Cause: the locks go in one log entry, so `stop_serving` (transaction/src/transfer/succession.rs) leaves out those beyond LOCKS_MAX.
Control: move_during_two_copies_stalls_the_node.py, whose smaller loads both commit.
"""
import random, sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *


def commit(loader):
    try:
        return loader.execute("COMMIT").statusmessage
    except psycopg.Error as error:
        return error.sqlstate


with Cluster("--node-cores", 2, "--node-memory", "4GiB") as c:
    url, key = c.create("app"), random.getrandbits
    sql(url, "CREATE TABLE t (id uuid PRIMARY KEY, a int, b int); CREATE INDEX ON t (a); CREATE INDEX ON t (b); CREATE INDEX ON t (a, b); CREATE INDEX ON t (b, a)")
    loaders = [connect(url), connect(url)]
    for loader in loaders:
        loader.execute("BEGIN")
        with loader.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write("".join(f"{key(120):032x}\t{key(26)}\t{key(26)}\n" for _ in range(60_000)))
    partition = c.json("db", "show", "app")["partitions"][0]
    c("db", "move", "app", "--partition", partition["id"], "--to", (partition["leader"] + 1) % 3, "--wait")
    told = list(map(commit, loaders))
verdict("40001" in told, f"after the move, the two commits give {told}")
