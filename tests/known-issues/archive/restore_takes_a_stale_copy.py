#!/usr/bin/python3
"""`fleet restore` from a stale copy of a place succeeds, and lacks the later commits. It only says until when the copy was in use.

Cause: the copy has the same bytes as the place of a cluster that was lost then. See journal/what-a-restore-can-know.md.
"""
from _archive import *

with Cluster(*SMALL) as c:
    place, url = directory_place(c), c.create("shop", tps=100)
    sql(url, TABLE), sql(url, HUNDRED), c("db", "backup", "shop"), time.sleep(5)
    copy = snapshot(c, place)
    sql(url, HUNDRED), c("db", "backup", "shop")
    with successor(c, copy) as (new, said):
        rows = count_at(new, url)
verdict(not refused(said) and rows == 100, f"of 200 rows, fleet restore gave {rows}: {said}")
