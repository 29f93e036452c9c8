#!/usr/bin/python3
"""A source with a stored generated column that Rookery computes otherwise cannot be imported. The command fails only after the whole
copy, and the source's schema must be changed before another try.

Cause: `checksum` (cli/src/import/rows.rs) covers generated columns, and nothing tries them beforehand. Here `lower('É')` differs, since
`locale` (import/source.rs) takes C for C.UTF-8. So does `to_tsvector('english', 'added')` from PostgreSQL 18, which has a newer stemmer.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _source import source

with Cluster("--nodes", 1) as c, source() as url:
    sql(url, "CREATE TABLE t (id int PRIMARY KEY, a text, b text GENERATED ALWAYS AS (lower(a)) STORED); INSERT INTO t VALUES (1, 'É')")
    said = c("db", "import", "shop", "--from", url, "--finish", check=False, timeout=45)
    print(said)
    assert not said.startswith("[exit 124]"), "the import did not end"
verdict("begin again" in said, said.splitlines()[-1])
