#!/usr/bin/python3
"""Until `fleet upgrade`, an older unique index on a zone's local time admits the twin of a row from before 1970.

Cause: that row's entry has the key that the former history of the zone gave. Control: a twin of a new row is refused.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from statements._compare import ask

with Cluster.sample(8) as c, connect(c.restore_pinned("historic")) as client:
    assert ask(client, "INSERT INTO birth VALUES (-1, '1950-07-01'), (-2, '1950-07-01')") == "23505"
    answer = ask(client, "INSERT INTO birth VALUES (-3, '1960-07-01 12:00+00')")
verdict(answer != "23505", f"the twin's insert is answered {answer}")
