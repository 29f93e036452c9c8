#!/usr/bin/python3
"""A dump is not restored if a view's call gives an argument by a name that needs quotes.

The dump itself adds one where a view of 021c5893 calls by name and leaves out a polymorphic default of another type.
Cause: the view's text cannot be written back from its tree. Control: the other view of that dump is restored.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 1) as c:
    url, copy = c.restore_pinned("relayed"), c.create("copy", tps=100)
    dump = subprocess.check_output(["pg_dump", "--no-owner", url], text=True)
    complaint = subprocess.run(["psql", copy], input=dump, capture_output=True, text=True).stderr.split("\n")[0]
    assert sql(copy, "TABLE nested") == [(2.5,)]
verdict(complaint, complaint or "the restore succeeded")
