#!/usr/bin/python3
"""`pg_attribute` says "C" for a column of type `name` that has the default collation, so a dump loses that.

Promise (docs/compatibility.md): the catalog and pg_dump describe a table as PostgreSQL's do.

Trigger: `word name COLLATE "default"`, or CREATE TABLE AS with a cast from text to `name`. Once the dump is loaded, `lower` of that column keeps to ASCII.

Cause: `collation_named` (sql/src/system/builtin.rs) does not know "default", so the column is given the collation of its type.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster() as c:
    url = c.create("shop")
    sql(url, 'CREATE TABLE label (word name COLLATE "default")')
    [(name,)] = sql(url, "SELECT collname FROM pg_attribute JOIN pg_collation c ON c.oid = attcollation WHERE attrelid = 'label'::regclass AND attname = 'word'")
    verdict(name != "default", f"the column's collation is given as {name}")
