#!/usr/bin/python3
"""`r.n := r.n + 1` takes time by the size of the record's other fields, so a loop over an array in that record is quadratic.

Cause: each assignment calls `Value::named_record` (sql/src/routine/variable.rs), which visits every item to find the depth and the size.
Control: the same loop sums into a plain variable.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

BLOCK = """DO $$ DECLARE r record; total bigint := 0; x int; BEGIN
    SELECT array_agg(g) AS ids, 0::bigint AS total INTO r FROM generate_series(1, 20000) g;
    FOREACH x IN ARRAY r.ids LOOP {0} := {0} + x; END LOOP; END $$"""


def seconds(url, target):
    with connect(url) as connection:
        connection.execute("SET statement_timeout = '20s'")
        began = time.time()
        with contextlib.suppress(psycopg.errors.QueryCanceled):
            connection.execute(BLOCK.format(target))
        return time.time() - began


with Cluster("--nodes", 1) as c:
    url = c.create("app")
    variable, field = seconds(url, "total"), seconds(url, "r.total")
verdict(field > 0.5 + 10 * variable, f"a variable takes {variable:.2f} s, and a field {field:.2f} s")
