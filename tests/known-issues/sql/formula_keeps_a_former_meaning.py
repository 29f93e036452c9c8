#!/usr/bin/python3
"""A new generated column with ILIKE under an ICU collation stores another result than PostgreSQL's, and gets no 0A000.

Cause: a table's formulas keep the meaning that earlier releases gave them, and the catalog does not say which are new (docs/collations.md).
Control: the same expression in a query agrees.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

EXPRESSION = """word COLLATE "tr-x-icu" ILIKE 'ı%'"""

with Cluster("--nodes", 1) as c, postgres() as reference:
    urls = c.create("app", tps=100), reference
    for url in urls:
        sql(url, f"CREATE TABLE t (word text, matches bool GENERATED ALWAYS AS ({EXPRESSION}) STORED); INSERT INTO t VALUES ('Irmak')")
    assert sql(urls[0], f"SELECT {EXPRESSION} FROM t") == sql(reference, f"SELECT {EXPRESSION} FROM t")
    ours, theirs = (sql(url, "SELECT matches FROM t") for url in urls)
verdict(ours != theirs, f"{ours}, and PostgreSQL gives {theirs}")
