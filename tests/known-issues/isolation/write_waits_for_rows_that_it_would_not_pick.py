#!/usr/bin/python3
"""Behind an idle writer, a DELETE waits without a bound for a row that only a join leaves out, or that a writer of very many rows has only searched.

PostgreSQL has neither wait. Causes: journal/bugs/keyed-update-waited-for-a-row-that-it-left.md. Control: a plain search, which goes on after 15 s.
"""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

CASES = {
    "control": ("id = 1", "DELETE FROM t WHERE x = 2"),
    "joined": ("id = 1", "DELETE FROM t USING u WHERE t.x = u.x"),
    "searched": ("id % 2 = 1", "DELETE FROM t WHERE id = 2"),
}


def waits(name):
    url, (held, statement) = c.create(name), CASES[name]
    sql(url, "CREATE TABLE t (id int PRIMARY KEY, x int); INSERT INTO t SELECT generate_series(1, 3000), 0; CREATE TABLE u AS SELECT 2 x")
    with connect(url) as idle, contextlib.closing(connect(url)) as other:
        idle.execute(f"BEGIN; UPDATE t SET x = 1 WHERE {held}")
        other.execute("SET statement_timeout = '30s'; BEGIN; INSERT INTO u VALUES (3)")
        try:
            other.execute(statement)
        except psycopg.Error as error:
            return error.sqlstate == "57014"


with Cluster() as c, ThreadPoolExecutor() as pool:
    waiting = [name for name, it in zip(CASES, pool.map(waits, CASES)) if it]
assert "control" not in waiting
verdict(bool(waiting), f"no answer in 30 s: {waiting}")
