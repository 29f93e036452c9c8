#!/usr/bin/python3
"""If a cluster begins two branches before a database's next backup is through, the moments in between are refused.

Cause: only the archives of the two backups are joined (backup/src/archive/interval.rs).
"""
from _archive import *

with Cluster(*SMALL) as c:
    place, url = directory_place(c), c.create("shop", tps=100)
    sql(url, TABLE), c("db", "backup", "shop"), time.sleep(4)
    # A file in place of its folder stands for a long backup.
    hidden = (place / "shop").rename(c.scratch / "shop")
    (place / "shop").touch()
    for _ in range(2):
        restart_all(c, copy_disk, swap_for_copy), c.all_up(), sql(url, HUNDRED), time.sleep(2)
        between = moment()
        time.sleep(2), sql(url, HUNDRED), time.sleep(8)
    (place / "shop").unlink(), hidden.rename(place / "shop")
    until(lambda: not refused(c("db", "backup", "shop", check=False)))
    answer = restored(c, "shop", between, COUNT)
verdict(answer != [(300,)], f"a moment with 300 rows gives {answer}")
