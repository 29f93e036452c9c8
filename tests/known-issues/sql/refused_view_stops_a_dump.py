#!/usr/bin/python3
"""pg_dump fails on a view that 0.2.0 accepted and that could no longer be created: one with `greatest` of `jsonb` under a locale, or with text search under C.

Cause: `pg_get_viewdef` checks its text by binding it again (sql/src/bind/corrected.rs, sql/src/catalog/folding.rs).
To set the locale after the view is made stands in for the upgrade. Control: the dump works before that.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 1) as c:
    url = c.create("app", tps=100)
    sql(url, "CREATE VIEW v AS SELECT greatest(jsonb '1', '2')")
    subprocess.run(["pg_dump", url], capture_output=True, check=True)
    sql(url, "ALTER DATABASE app SET rookery.locale = 'en'")
    dump = subprocess.run(["pg_dump", url], capture_output=True, text=True)
verdict(dump.returncode != 0, dump.stderr.partition("\n")[0] or "the dump was made")
