#!/usr/bin/python3
"""A cluster that is lost with all its disks lacks the commits of its last seconds after `fleet restore`.

Cause: no commit waits for the place. See journal/what-a-restore-can-know.md.
"""
from _archive import *

with Cluster(*SMALL) as c:
    place, url = directory_place(c), c.create("shop", tps=100)
    sql(url, TABLE), c("db", "backup", "shop"), time.sleep(5)
    pids = [node["pid"] for node in c.status()["nodes"]]
    sql(url, HUNDRED)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    with successor(c, place) as (new, said):
        rows = count_at(new, url)
verdict(not refused(said) and rows == 0, f"of 100 rows, fleet restore gave {rows}: {said}")
