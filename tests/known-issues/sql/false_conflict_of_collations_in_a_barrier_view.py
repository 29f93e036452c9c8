#!/usr/bin/python3
"""A query gets 42P22 from a barrier view's comparison that PostgreSQL never makes, since another condition is always false.

Found by `make compare`, seed 23.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from statements._compare import ask

SCHEMA = """CREATE TABLE t (a text COLLATE "C", b text COLLATE "en-x-icu"); INSERT INTO t VALUES ('a', 'b');
    CREATE VIEW v WITH (security_barrier) AS SELECT jsonb_typeof('{}') AS kind FROM t WHERE a < b"""


def outcome(url):
    with connect(url) as client:
        client.execute(SCHEMA)
        return ask(client, "SELECT * FROM v WHERE kind = 'other'")


with Cluster("--nodes", 1) as c, postgres() as reference:
    assert outcome(reference) == []
    answer = outcome(c.create("app", tps=100))
verdict(answer != [], f"the query is answered {answer}")
