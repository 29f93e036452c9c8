#!/usr/bin/python3
"""A view that joins on `citext` by USING or NATURAL compares `text` once its dump is restored to PostgreSQL.

Cause: a dump is restored with an empty search path, and this form has no place for the schema of its `=` (sql/src/system/operator.rs).
PostgreSQL's own dumps have the same flaw.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 1) as c, postgres() as copy:
    url = c.create("app")
    sql(url, "CREATE EXTENSION citext; CREATE VIEW differs AS SELECT count(*) FROM (SELECT 'Ann'::citext AS n) a JOIN (SELECT 'ann'::citext AS n) b USING (n)")
    subprocess.run(["psql", copy], input=subprocess.check_output(["pg_dump", "--no-owner", url]), stdout=subprocess.DEVNULL, check=True)
    here, there = sql(url, "TABLE differs"), sql(copy, "TABLE differs")
    verdict(here != there, f"the view gives {here}, and {there} after a restore")
