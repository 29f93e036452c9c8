#!/usr/bin/python3
"""An archive from before format 8 that has lost its last files is restored without their commits, with only a warning.

Cause: those builds wrote nothing after the last commit. This takes away what they did not write.
See journal/what-a-restore-can-know.md.
"""
from _archive import *

with Cluster(*SMALL) as c:
    place, url = directory_place(c), c.create("shop", tps=100)
    sql(url, TABLE), sql(url, HUNDRED), c("db", "backup", "shop"), time.sleep(5)
    early = set(place.rglob("*.log"))
    sql(url, HUNDRED)
    assert restored(c, "shop", "latest", COUNT) == [(200,)]
    c.kill(0, 1, 2)
    for file in {*place.rglob("*.log"), *place.rglob("*.cell"), *place.rglob("*.attested")} - early:
        file.unlink()
    with successor(c, place) as (new, said):
        rows = count_at(new, url)
verdict(rows == 100, f"of 200 rows, fleet restore gave {rows}: {said}")
