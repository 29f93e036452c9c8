#!/usr/bin/python3
"""Three rare forms of SQL differ from PostgreSQL 15.

Promise (docs/promises.md): "Answers, types and SQLSTATEs are PostgreSQL's". Paths are under crates/sql/src.

1. The type `name` does not bring the collation "C", so `lower` changes letters beyond ASCII (bind/coerce.rs).
2. Subqueries are compared as they were written, so one that is qualified otherwise in ORDER BY gets 42P10 (bind/subquery.rs).
3. Within an aliased join, a table that has gained a column can only be restated as a subquery, whose whole row would lack that column.
   So pg_get_viewdef gets 0A000, which stops pg_dump (system/view.rs). 371472b dumped such a view, with the old columns.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

SCHEMA = """CREATE TABLE a (id int); CREATE TABLE b (k int);
    CREATE VIEW v AS SELECT j.id FROM (a JOIN b ON to_json(a)::text <> '') j; ALTER TABLE a ADD n int"""
QUERIES = ["SELECT lower('É'::name)", "SELECT DISTINCT (SELECT a.id) FROM a ORDER BY (SELECT id)", "SELECT pg_get_viewdef('v'::regclass) <> ''"]


def answer(url, query):
    try:
        return sql(url, query)
    except psycopg.Error as error:
        return error.sqlstate


with postgres() as peer, Cluster("--nodes", 1) as c:
    url = c.create("app")
    sql(peer, SCHEMA), sql(url, SCHEMA)
    differing = [query for query in QUERIES if answer(url, query) != answer(peer, query)]
    verdict(bool(differing), f"{len(differing)} of {len(QUERIES)} differ: {differing}")
