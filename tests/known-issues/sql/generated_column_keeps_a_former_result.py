#!/usr/bin/python3
"""A generated column keeps the wrong value that 021c5893 computed from a polymorphic default.

Cause: nothing computes stored columns again. Control: an update of the row corrects it.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 1) as c:
    url = c.restore_pinned("rounded")
    sql(url, "TABLE item"), time.sleep(3)
    kept = sql(url, "SELECT price FROM item")
    assert sql(url, "UPDATE item SET net = net RETURNING price") == [(119,)]
verdict(kept != [(119,)], f"the column has {kept[0][0]}, and its expression gives 119")
