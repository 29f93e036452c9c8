#!/usr/bin/python3
"""A cluster is restored from one place, and is backed up only to another. A second `fleet restore` from the first lacks its commits, in silence.

Cause: only a cluster that has used a place leaves a sign there (control/src/calls/backups.rs `prepare_departure`).
See journal/bugs/restore-took-a-place-that-was-left.md.
"""
from _archive import *

with Cluster(*SMALL) as c:
    place, url = directory_place(c), c.create("shop", tps=100)
    sql(url, TABLE), sql(url, HUNDRED), c("db", "backup", "shop"), time.sleep(5)
    with successor(c, place) as (second, _):
        directory_place(second), sql(moved(url, second.port), HUNDRED), second("db", "backup", "shop"), time.sleep(5)
    with successor(c, place) as (third, said):
        rows = count_at(third, url)
verdict(not refused(said) and rows == 100, f"of 200 rows, fleet restore gave {rows}: {said}")
