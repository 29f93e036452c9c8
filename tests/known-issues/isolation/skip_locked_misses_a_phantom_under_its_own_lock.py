#!/usr/bin/python3
"""SKIP LOCKED still has a phantom if its own transaction writes the row that it missed.

docs/compatibility.md: "`SKIP LOCKED` skips the rows that others have locked or written, and in all else is serializable."

In both cases a worker finds no job, a producer sees the gate open, makes such a job and commits, and the worker closes the gate and commits.
1. The worker has written one of the job's searched columns before its search, and the producer changes another.
2. The worker has made four further searches of the table, and then writes the missed row.

Cause: sql/src/execute/search.rs, `is_claimed_now`. A row that the transaction has locked passes for its own work. A lock covers only some
columns (1), and only the latest CHECKED_EARLY_MAX searches are validated before a statement that could take such a lock (2).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

SEARCH = "SELECT FROM job WHERE state = '{}' AND is_due FOR UPDATE SKIP LOCKED"


def both_commit(url, before, making, after):
    sql(url, "DELETE FROM job; INSERT INTO job VALUES (1, 'held', false); UPDATE gate SET is_open = true")
    with connect(url) as worker:
        worker.execute("BEGIN")
        for statement in before:
            result = worker.execute(statement)
            assert statement.startswith("UPDATE") or result.rowcount == 0
        sql(url, f"{making} AND (SELECT is_open FROM gate)")
        try:
            worker.execute(f"{after}; UPDATE gate SET is_open = false; COMMIT")
        except psycopg.errors.SerializationFailure:
            return False
    return True


with Cluster() as c:
    url = c.create("app")
    sql(url, "CREATE TABLE job (id int PRIMARY KEY, state text, is_due bool); CREATE TABLE gate AS SELECT true AS is_open")
    shown = [
        both_commit(url, ["UPDATE job SET state = 'new' WHERE id = 1", SEARCH.format("new")], "UPDATE job SET is_due = true WHERE id = 1", "SELECT"),
        both_commit(url, [SEARCH.format(state) for state in ("held", "a", "b", "c", "d")], "UPDATE job SET is_due = true WHERE id = 1", "DELETE FROM job WHERE id = 1"),
    ]
verdict(any(shown), f"both committed: after an own write to the row, {shown[0]}; after five searches, {shown[1]}")
