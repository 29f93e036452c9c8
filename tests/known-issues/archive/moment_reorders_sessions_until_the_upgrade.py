#!/usr/bin/python3
"""Until `fleet upgrade`, if nodes restart before they have archived their clean cuts, those moments are ordered by clocks that differ.

Cause: logs wait for the place on disk, and before format 11 clean cuts only in memory (backup/src/archive/clean_cuts.rs).
"""
from _archive import *

with Cluster.sample(10) as c:
    put_ahead, place, url = clock_of(c, 1), directory_place(c, "--every", "1d"), c.create("app", tps=200, size="100MB")
    c("fleet", "autopilot", "off"), sql(url, "CREATE TABLE t (id int PRIMARY KEY)"), c.split("app", 2)
    for node, partition in enumerate(c.json("db", "show", "app")["partitions"]):
        c("db", "move", "app", "--partition", partition["id"], "--to", node, "--wait")
    c("db", "backup", "app", "--force")
    marker = place / "rookery-backups.txt"
    hidden = marker.rename(c.scratch / "marker")
    put_ahead(1)
    moments = []
    for n in range(1, 301):
        sql(url, f"INSERT INTO t VALUES ({n})"), time.sleep(0.01)
        moments.append(moment())
    restart_all(c), c.all_up(), hidden.rename(marker)
    counts = (restored(c, "app", it, "SELECT coalesce(max(id), 0) - count(*) FROM t")[0][0] for it in moments[100::5])
    holes = next(filter(None, counts), 0)
verdict(holes > 0, f"a moment lacks {holes} commits that were acknowledged before its last began")
