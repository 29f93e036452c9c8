#!/usr/bin/python3
"""A query gets 42P22 from a barrier view's comparison that PostgreSQL never makes, since the query's OR leaves no rows.

Found by `make compare`, seed 23. Cause: an OR does not pass a barrier (`is_leakproof`, in sql/src/expr/op.rs). Control: one arm of it.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from statements._compare import ask

SCHEMA = """CREATE TABLE t (n int, a text COLLATE "C"); CREATE TABLE u (b text COLLATE "en-x-icu"); INSERT INTO t VALUES (1, 'a'); INSERT INTO u VALUES ('b');
    CREATE VIEW v WITH (security_barrier) AS SELECT n FROM t JOIN u ON a < b"""


def outcome(url):
    with connect(url) as client:
        client.execute(SCHEMA)
        assert ask(client, "SELECT * FROM v WHERE n = 3") == []
        return ask(client, "SELECT * FROM v WHERE n = 3 OR n < 0")


with Cluster("--nodes", 1) as c, postgres() as reference:
    assert outcome(reference) == []
    answer = outcome(c.create("app", tps=100))
verdict(answer != [], f"the query is answered {answer}")
