#!/usr/bin/python3
"""A planned move of a leader, while two COPYs with random keys are uncommitted, stalls the other databases of its node for most of a second.

Two sessions load 60,000 rows each into a table with a uuid key and two indexes, which makes 360,000 locks. Nothing is aborted.
Likely cause, from reading: `stop_serving` (transaction/src/transfer/succession.rs) exports the locks under the leader's mutex, for which
the node's consensus waits, and keys of two owners that alternate cannot be merged into ranges.
Control: the neighbour's waits in the seconds before the move.
"""
import random, sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

ROWS = 60_000


def move(c, name, to):
    c("db", "move", name, "--partition", c.json("db", "show", name)["partitions"][0]["id"], "--to", to, "--wait")


def longest_wait(url, during):
    waits = []
    with connect(url) as connection, ThreadPoolExecutor() as pool:
        work = pool.submit(lambda: (time.sleep(0.5), during(), time.sleep(1)))
        while not work.done():
            began = time.time()
            connection.execute("UPDATE n SET v = v + 1 WHERE id = 1")
            waits.append(time.time() - began)
            time.sleep(0.01)
        work.result()
    return max(waits)


with Cluster("--node-cores", 2, "--node-memory", "2GiB") as c:
    c("fleet", "autopilot", "off")
    url, other = c.create("app"), c.create("neighbour")
    sql(url, "CREATE TABLE t (id uuid PRIMARY KEY, a int, b int); CREATE INDEX ON t (a); CREATE INDEX ON t (b)")
    sql(other, "CREATE TABLE n (id int PRIMARY KEY, v int); INSERT INTO n VALUES (1, 0)")
    if c.leader("neighbour") != (node := c.leader("app")):
        move(c, "neighbour", node)
    loaders, key = [connect(url), connect(url)], random.getrandbits
    for loader in loaders:
        loader.execute("BEGIN")
        with loader.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write("".join(f"{key(120):032x}\t{key(26)}\t{key(26)}\n" for _ in range(ROWS)))
    before = longest_wait(other, lambda: time.sleep(1))
    during = longest_wait(other, lambda: move(c, "app", (node + 1) % 3))
    assert [it.execute("COMMIT").statusmessage for it in loaders] == ["COMMIT"] * 2
verdict(during > 0.1 + 2 * before, f"the neighbour's longest wait was {before:.2f} s before the move, and {during:.2f} s during it")
