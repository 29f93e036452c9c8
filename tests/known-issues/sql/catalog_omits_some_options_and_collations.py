#!/usr/bin/python3
"""The catalog does not show a column's `n_distinct`, nor the collation of a view's column or of an index's expression. And an
expression's operator is found in any schema, so `OPERATOR(public.>)` is accepted. `pg_attribute` shows an index with its columns' collations, whichever
it names. And an operator class is not checked against a column's new type, which leaves an index that PostgreSQL would not restore.

Promise (docs/promises.md): "Answers, types and SQLSTATEs are PostgreSQL's".

Cause: a stored column has no place for options, a view's none for its collation, and an index's expression is shown with the collation
of its type (crates/sql/src/system/class.rs). Only the last part of an operator's name is read (crates/sql/src/bind/compare.rs).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

SCHEMA = """CREATE TABLE t (n int, word text COLLATE "C"); ALTER TABLE t ALTER n SET (n_distinct = 5);
    CREATE VIEW words AS SELECT word FROM t; CREATE INDEX lowered ON t (lower(word));
    CREATE INDEX posix ON t (word COLLATE "POSIX"); CREATE TABLE u (code text); CREATE INDEX ON u (code text_pattern_ops)"""
ON_POSTGRES = {
    "attoptions": ("SELECT attoptions::text FROM pg_attribute WHERE attrelid = 't'::regclass AND attname = 'n'", "{n_distinct=5}"),
    "a view's collation": ("SELECT collation_name::text FROM information_schema.columns WHERE table_name = 'words'", "C"),
    "an index's collation": ("SELECT indcollation::text FROM pg_index WHERE indexrelid = 'lowered'::regclass", "950"),
    "an operator's schema": ("SELECT 1 OPERATOR(public.>) 2", "42883"),
    "an index's attcollation": ("SELECT attcollation::text FROM pg_attribute WHERE attrelid = 'posix'::regclass", "951"),
    "an operator class's type": ("ALTER TABLE u ALTER code TYPE int USING 1", "42804"),
}


def answer(url, query):
    try:
        return sql(url, query)[0][0]
    except (psycopg.errors.UndefinedFunction, psycopg.errors.DatatypeMismatch) as error:
        return error.sqlstate


with Cluster("--nodes", 1) as c:
    url = c.create("app")
    sql(url, SCHEMA)
    differences = [name for name, (query, wanted) in ON_POSTGRES.items() if answer(url, query) != wanted]
    verdict(differences, f"these differ from PostgreSQL: {', '.join(differences) or 'none'}")
