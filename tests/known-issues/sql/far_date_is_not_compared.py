#!/usr/bin/python3
"""A column's date beyond the last timestamp cannot be compared with a timestamp, as it can in PostgreSQL.

Cause: the date is cast first.
Control: it is compared with a date.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 1) as c:
    url = c.create("app", tps=100)
    sql(url, "CREATE TABLE far (day date); INSERT INTO far VALUES ('5000000-01-01')")
    assert sql(url, "SELECT day > current_date FROM far") == [(True,)]
    try:
        answer = sql(url, "SELECT day > now() FROM far")
    except psycopg.errors.DatetimeFieldOverflow as error:
        answer = error.sqlstate
verdict(answer != [(True,)], f"it gives {answer}")
