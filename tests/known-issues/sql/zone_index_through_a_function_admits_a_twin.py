#!/usr/bin/python3
"""Until `fleet upgrade`, an index of 021c5893 that reaches a zone through a function misses a row from before 1970, and admits its twin.

Cause: `settled_in` (sql/src/catalog/stale.rs) reads only the index's own words, and a function's body always has the corrected history.
Control: a twin of a new row is refused.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from statements._compare import ask

with Cluster.sample(7) as c, connect(c.restore_pinned("relayed")) as client:
    assert ask(client, "INSERT INTO birth VALUES (-1, '1950-07-01'), (-2, '1950-07-01')") == "23505"
    answer = ask(client, "INSERT INTO birth VALUES (-3, '1960-07-01 12:00+00')")
verdict(answer != "23505", f"the twin's insert is answered {answer}")
