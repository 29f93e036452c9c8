#!/usr/bin/python3
"""If two forgotten nodes come back after their survivor is lost, a database's moments are refused, and it is backed up over and over.

Cause: what the survivor has archived lies beyond their logs, and is taken for a sign of a gap. See journal/bugs/forgotten-nodes-left-the-archive-short.md.
"""
from _archive import *

with Cluster(*SMALL) as c:
    place, url = directory_place(c), c.create("shop", tps=20, size="100MB")
    sql(url, TABLE), time.sleep(6), c.kill(1, 2), time.sleep(5)
    for node in 1, 2:
        until(lambda: not refused(c("fleet", "forget", node, "--accept-loss", "--api", c.node(0)["api"], check=False)))
    sql(url, COUNT), time.sleep(15)
    disk = c.node(0)["data_dir"]
    c.kill(0), shutil.rmtree(disk), c.start(1, 2), time.sleep(3), c.start(0), c.all_up(30)
    sql(url, HUNDRED), time.sleep(1.2)
    between = moment()
    time.sleep(1.2), sql(url, HUNDRED)
    answer = restored(c, "shop", between, COUNT)
verdict(answer != [(100,)], f"a moment with 100 rows gives {answer}")
