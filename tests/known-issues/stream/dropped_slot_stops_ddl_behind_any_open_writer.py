#!/usr/bin/python3
"""After the last slot is dropped, no table can be made or changed for as long as any transaction is open that has written any published table.

`pg_drop_replication_slot` answers at once, and so nobody is seen to wait for that writer. But `CREATE TABLE` of an unrelated name waits without a bound.
If the writer waits for that DDL, as a job with two connections does, both wait for ever. A lost slot, or a temporary one that ends, sets off the same work.
In PostgreSQL dropping a slot holds up nothing.

Promise: "Without a slot, nothing" is what the stream costs, only *making* the first slot waits (docs/change-stream.md), and changes of different tables do not wait for each other.
Cause: `end_capture` (services/backend/src/stream/upkeep.rs:173) switches the capture off in the background. `heed_capture` (query/sql/src/ddl/publication.rs:84) locks
Replication::ENTRY, on which all DDL of tables relies (CAPTURE-2), and keeps it while `lock_patiently` tries for every published table, with no limit.
Control: the same open writer, with a second slot that stays.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from cluster import *


def attempt(url, statement):
    try:
        return sql(url, f"SET statement_timeout = '15s'; {statement}") and "done"
    except psycopg.errors.QueryCanceled:
        return "no answer in 15 s"


def outcomes(name, slots):
    url = c.create(name)
    sql(url, "CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE notes (id int PRIMARY KEY); CREATE PUBLICATION shop FOR TABLE orders")
    for slot in slots:
        sql(url, f"SELECT pg_create_logical_replication_slot('{slot}', 'pgoutput')")
    with connect(url) as writer:
        writer.execute("BEGIN; INSERT INTO orders VALUES (1)")
        sql(url, "SELECT pg_drop_replication_slot('s')")
        time.sleep(3)
        return [attempt(url, it) for it in ("CREATE TABLE other (id int)", "ALTER TABLE notes ADD body text", "TRUNCATE notes")]


with Cluster("--nodes", 1) as c:
    assert outcomes("control", ["s", "stays"]) == ["done"] * 3, "the control failed"
    seen = outcomes("shop", ["s"])
verdict(seen != ["done"] * 3, f"CREATE, ALTER and TRUNCATE of tables that are neither published nor in use: {seen}")
