#!/usr/bin/python3
"""A transaction that has found its table of migrations missing cannot use a table that is then made, as Airflow's first does.

Cause: it has seen the catalog from before that change, and so comes before it.
Control: its session's next transaction can.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 1) as c:
    url = c.create("app", tps=100)
    with psycopg.connect(url) as first:
        assert not first.execute("SELECT 1 FROM pg_class WHERE relname = 'version'").fetchall()
        sql(url, "CREATE TABLE pool (id int); CREATE TABLE version (id int)")
        try:
            answer = first.execute("SELECT * FROM pool").fetchall()
        except psycopg.errors.UndefinedTable as error:
            answer = error.sqlstate
        first.rollback()
        assert first.execute("SELECT * FROM pool").fetchall() == []
verdict(answer != [], f"it gives {answer}")
