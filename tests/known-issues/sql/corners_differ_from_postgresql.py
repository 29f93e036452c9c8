#!/usr/bin/python3
"""Some rare statements give another answer than in PostgreSQL, or an error other than 0A000.

docs/compatibility.md has the causes, under PostgreSQL's regression scripts.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

CASES = [
    "SELECT CASE WHEN n > 1 THEN 1/0 ELSE 0 END FROM generate_series(1, 1) n",
    """SELECT '$ ? (@ like_regex "(a")'::jsonpath""",
    "SELECT count(*) > 0 FROM pg_amop",
    "SELECT to_tsvector('french', 'égoïste')",
    "SELECT ts_headline('alpha beta gamma delta epsilon', 'beta & beta'::tsquery, 'MinWords=3, MaxWords=5')",
    "SELECT '10:00 2020-01-01'::timestamp",
    "SELECT day > now() FROM unnest('{5000000-01-01}'::date[]) day",
    """DO $$ BEGIN ASSERT octet_length(least('a'::char(3) COLLATE "en-x-icu", 'a'::char(1))) = 3; END $$""",
]


def outcome(url, statement):
    try:
        return sql(url, statement)
    except psycopg.Error as error:
        return error.sqlstate


with Cluster("--nodes", 1) as c, postgres() as reference:
    url = c.create("app")
    differing = [case for case in CASES if outcome(url, case) != outcome(reference, case)]
    verdict(bool(differing), f"{len(differing)} differ: {differing}")
