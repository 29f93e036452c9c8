#!/usr/bin/python3
"""After `fleet upgrade`, a generated column shows what `initcap` gave before, until its table is first written.

Cause: only a write computes it again (sql/src/catalog/former_results.rs).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster.sample(9) as c:
    url = c.create("app")
    sql(url, """CREATE TABLE t (name text COLLATE "en-x-icu", shown text GENERATED ALWAYS AS (initcap(name)) STORED); INSERT INTO t VALUES ('o''neil')""")
    c("fleet", "upgrade")
    deadline = time.time() + 60
    while sql(url, "SELECT initcap(name) FROM t") != [("O'neil",)]:
        assert time.time() < deadline, "the upgrade did not take"
        time.sleep(0.2)
    [(shown,)] = sql(url, "SELECT shown FROM t")
    verdict(shown != "O'neil", f"the column has {shown}, and its formula gives O'neil")
