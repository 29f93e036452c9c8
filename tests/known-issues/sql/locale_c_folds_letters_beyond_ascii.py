#!/usr/bin/python3
"""Under the locale C, `citext`, text search and trigrams ignore the case of letters beyond ASCII.

Cause: they fold case in one way in every database (`folded` in value/src, `Language::lexeme` and `of_word` in function/src/library).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

CASES = ["'É'::citext = 'é'", "to_tsvector('simple', 'École')::text", "similarity('éé', 'ÉÉ')"]

with Cluster("--nodes", 1) as c, postgres() as reference:
    url = c.create("app")
    sql(url, "ALTER DATABASE app SET rookery.locale = 'C'")
    sql(reference, "CREATE DATABASE plain TEMPLATE template0 LOCALE 'C' ENCODING 'UTF8'")
    both = [url, make_conninfo(reference, dbname="plain")]
    for it in both:
        sql(it, "CREATE EXTENSION citext; CREATE EXTENSION pg_trgm")
    differing = [case for case in CASES if sql(both[0], f"SELECT {case}") != sql(both[1], f"SELECT {case}")]
    verdict(bool(differing), f"{len(differing)} differ: {differing}")
