#!/usr/bin/python3
"""Beside a steady load of short transactions, making the first slot takes half a minute or fails with 40001, and some of those transactions get 40001 too.

Twelve clients each insert a row into two of five published tables, in transactions of about 50 ms that conflict with nothing. So a subscriber or Debezium
cannot begin on a busy database. PostgreSQL waits for the transactions that were open, and aborts none.

Promise: "Making the first slot waits for the open transactions that have used a published table" (docs/change-stream.md), which here is under 0.1 s.
Cause: `heed_capture` (query/sql/src/ddl/publication.rs:85) needs the entries of all published tables at once. `lock_patiently` (ddl/online/locking.rs:79) gives them
all up whenever one takes over 15 ms and a little more, so new writers keep coming in. Once it queues for each, it deadlocks with those that use two tables.
Control: the same load, and a slot that is not the first.
"""
import random, sys, threading
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from cluster import *


def outcome(name, is_first):
    url, stop, aborts = c.create(name), threading.Event(), []
    sql(url, "; ".join(f"CREATE TABLE t{n} (id int)" for n in range(5)) + "; CREATE PUBLICATION everything FOR ALL TABLES")
    is_first or sql(url, "SELECT pg_create_logical_replication_slot('earlier', 'pgoutput')")

    def write(dice):
        with connect(url) as connection:
            while not stop.is_set():
                try:
                    with connection.transaction():
                        for n in dice.sample(range(5), 2):
                            connection.execute(f"INSERT INTO t{n} VALUES (1)")
                            time.sleep(dice.uniform(0.015, 0.035))
                except psycopg.Error as error:
                    aborts.append(f"{error.sqlstate} {error.diag.message_primary}")

    writers = [threading.Thread(target=write, args=(random.Random(n),)) for n in range(12)]
    [it.start() for it in writers]
    time.sleep(2)
    began, failure = time.time(), None
    try:
        sql(url, "SET statement_timeout = '60s'; SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    except psycopg.Error as error:
        failure = f"{error.sqlstate} {error.diag.message_primary}"
    took = time.time() - began
    stop.set()
    [it.join() for it in writers]
    return failure or took > 10 or aborts, f"after {took:.1f} s: {failure or 'made'}; {len(aborts)} writers were aborted {aborts[:1]}"


with Cluster() as c:
    shows, what = outcome("control", False)
    assert not shows, "the control failed " + what
    print("control:", what)
    shows, what = outcome("shop", True)
verdict(bool(shows), what)
