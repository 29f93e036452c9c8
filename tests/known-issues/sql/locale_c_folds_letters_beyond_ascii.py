#!/usr/bin/python3
"""A database of the locale C that 0.2.0 let use `citext`, text search and trigrams ignores the case of letters beyond ASCII in them.

tests/backups/README.md says what `ascii` holds. Its rows hold together only under that rule: PostgreSQL refuses them.

Cause: sql/src/catalog/folding.rs keeps such a database as it was.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

CASES = ["'É'::citext = 'é'", "to_tsvector('simple', 'École')::text", "similarity('éé', 'ÉÉ')"]

with Cluster("--nodes", 1) as c, postgres() as reference:
    sql(reference, "CREATE DATABASE plain TEMPLATE template0 LOCALE 'C' ENCODING 'UTF8'")
    url, plain = c.restore_pinned("ascii"), make_conninfo(reference, dbname="plain")
    assert sql(url, "SELECT words @@ to_tsquery('simple', 'École') FROM pupil JOIN school ON school = name") == [(True,)]
    sql(plain, "CREATE EXTENSION citext; CREATE EXTENSION pg_trgm")
    assert sql(plain, "SELECT 'école'::citext = 'École', $$'école':1$$::tsvector @@ to_tsquery('simple', 'École')") == [(False, False)]
    differing = [case for case in CASES if sql(url, f"SELECT {case}") != sql(plain, f"SELECT {case}")]
    verdict(bool(differing), f"{len(differing)} differ: {differing}")
