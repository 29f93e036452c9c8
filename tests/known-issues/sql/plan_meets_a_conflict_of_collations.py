#!/usr/bin/python3
"""A query gets 42P22 from a view's comparison that PostgreSQL's plan never makes, since it first finds the join's other side empty.

Found by `make compare`, seed 23. Cause: the planners choose other orders. Control: PostgreSQL fails too, under another plan.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from statements._compare import ask

SCHEMA = """CREATE TABLE t (n int, a text COLLATE "C", b text COLLATE "en-x-icu"); INSERT INTO t SELECT n, 'a', 'b' FROM generate_series(1, 1000) n;
    CREATE TABLE u (n int, word text); INSERT INTO u VALUES (1, 'x'); ANALYZE;
    CREATE VIEW v WITH (security_barrier) AS SELECT n FROM t WHERE a < b"""
QUERY = "SELECT n FROM v JOIN u USING (n) WHERE word LIKE '%q'"

with Cluster("--nodes", 1) as c, postgres() as reference, connect(reference) as theirs, connect(c.create("app", tps=100)) as ours:
    for client in ours, theirs:
        client.execute(SCHEMA)
    assert ask(theirs, QUERY) != [], "PostgreSQL's hash join does not fail"
    theirs.execute("SET enable_hashjoin = off; SET enable_mergejoin = off")
    assert ask(theirs, QUERY) == [], "PostgreSQL's nested loop fails"
    failures = sum(ask(ours, f"/*+ random_plan({seed}) */ {QUERY}") != [] for seed in range(40))
verdict(failures > 0, f"{failures} of 40 plans fail")
