#!/usr/bin/python3
"""pg_dump fails on a view of 021c5893 that leaves out an `anyelement` default of another type than its arguments.

Cause: the stored call still binds (`reconcile`, in sql/src/bind/routine.rs), but no new one would. Control: the view with that argument given.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 1) as c:
    url = c.restore_pinned("mismatched")
    complaint = lambda: subprocess.run(["pg_dump", url], capture_output=True, text=True).stderr.split("\n")[0]
    first = complaint()
    sql(url, "CREATE OR REPLACE VIEW amount AS SELECT nz(1.5, 0.0)")
    assert not complaint()
verdict(first, first or "the dump succeeded")
