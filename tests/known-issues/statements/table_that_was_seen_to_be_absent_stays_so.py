#!/usr/bin/python3
"""A transaction that has seen in the catalog that a table is absent gets 42P01 for it, after another connection has made it.

PostgreSQL finds it at every level, since its catalog is outside the serial order. Control: a transaction that has not looked.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *


def finds(url, name, first):
    with contextlib.closing(connect(url)) as installer:
        installer.execute(f"BEGIN; {first}")
        sql(url, f"CREATE TABLE {name} (n int)")
        try:
            return bool(installer.execute(f"TABLE {name}"))
        except psycopg.errors.UndefinedTable:
            return False


with Cluster("--nodes", 1) as c:
    url = c.create("shop")
    assert finds(url, "unsought", "SELECT 1")
    is_found = finds(url, "sought", "SELECT * FROM information_schema.columns WHERE table_name = 'sought'")
verdict(not is_found, f"the new table was {'found' if is_found else 'not found'}")
