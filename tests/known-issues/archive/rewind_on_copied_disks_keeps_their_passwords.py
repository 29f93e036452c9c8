#!/usr/bin/python3
"""After all disks have come back as older copies, a rewind to a later moment keeps the passwords of those disks.

Cause: a new branch is not held against the archive, so its logins pass for the present ones (control/src/revocations.rs).
"""
from _archive import *

with Cluster(*SMALL) as c:
    _, url = directory_place(c), c.create("shop", tps=20, size="100MB")
    sql(url, TABLE + "; CREATE USER ann PASSWORD 'old'"), c("db", "backup", "shop")
    restart_all(c, copy_disk), c.all_up(), sql(url, "ALTER ROLE ann PASSWORD 'new'"), time.sleep(2)
    last_good = moment()
    time.sleep(2), sql(url, HUNDRED), restored(c, "shop", "latest", COUNT)
    restart_all(c, swap_for_copy)
    while not c.all_up(8):
        for node in 1, 2:
            c("fleet", "forget", node, check=False)
    c("db", "backup", "shop"), c("db", "rewind", "shop", "--to", last_good)
    answer = attempt(make_conninfo(url, user="ann", password="old"), "SELECT 1")
verdict(answer == [(1,)], f"the former password gives {answer}")
