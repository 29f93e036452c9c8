#!/usr/bin/python3
"""On a split tenant with slow writers, moving a leader aborts short READ ONLY transactions, though no node fails.

docs/compatibility.md: "A transaction that only reads is not aborted by a conflict, a split or a move ... It ends with 40001 only if a
node that it reads from fails or stops". pg_dump and most reports do not retry.

Three writers keep transactions open for up to a second, so each move ends by the drain that aborts them, as documented. Readers of a
tenth of a second then get 40001, "the transaction was lost in a failover", too. The control is the same tenant before it is split.
The promise check reports this as `reader-aborted`, and has seen it twice on a whole tenant too, when the heir's node was being drained.

Cause, by reading: `Draining::finish` (transaction/src/handover.rs) asks only the `elders`, which were open when the drain began, to give
way. A split tenant's transactions still join by waves (`await_wave`), and the last drain does not wait until they have given way.
"""
import random, sys, threading
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *


def client(url, statements, errors, stop):
    with connect(url) as connection:
        while not stop.is_set():
            try:
                for statement, pause in statements():
                    connection.execute(statement), time.sleep(pause)
            except psycopg.Error as error:
                errors.append(error.sqlstate)
                connection.execute("ROLLBACK")


def reads():
    queries = f"SELECT n FROM t WHERE id = {random.randrange(100)}", "SELECT sum(n) FROM " + random.choice("tw"), "SELECT n FROM t WHERE id = 3"
    return [("BEGIN READ ONLY", 0), *((query, random.uniform(0, .04)) for query in queries), ("COMMIT", 0)]


def aborted_readers(moves):
    errors, stop, doors = [], threading.Event(), [c.through(url, i) for i in range(3)]
    jobs = [(doors[i % 3], reads, errors) for i in range(16)]
    jobs += [(doors[0], lambda i=i: [("BEGIN", 0), (f"UPDATE w SET n = n + 1 WHERE id / 20 = {i}", random.uniform(.5, 1)), ("COMMIT", 0)], [])
             for i in range(3)]
    threads = [threading.Thread(target=client, args=(*job, stop), daemon=True) for job in jobs]
    [thread.start() for thread in threads]
    try:
        for _ in range(moves):
            time.sleep(1)
            part = random.choice(c.json("db", "show", "app")["partitions"])
            c("db", "move", "app", "--partition", part["id"], "--to", (part["leader"] + 1) % 3, "--wait", timeout=60)
            if errors:
                break
    finally:
        stop.set()
        [thread.join(30) for thread in threads]
    return errors


with Cluster("--node-cores", 2) as c:
    url = c.create("app")
    for table in "tw":
        sql(url, f"CREATE TABLE {table} (id int PRIMARY KEY, n int); INSERT INTO {table} SELECT g, 0 FROM generate_series(0, 99) g")
    whole = aborted_readers(2)
    c("db", "split", "app", "--partitions", 3, "--wait")
    split = aborted_readers(6)
verdict(bool(whole or split), f"readers that failed: {len(whole)} while it was whole, and {len(split)} once it was split {set(whole + split) or ''}")
