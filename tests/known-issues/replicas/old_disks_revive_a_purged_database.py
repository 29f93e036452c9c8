#!/usr/bin/python3
"""Old disks serve a database that was purged since their snapshot, and `fleet restore` then brings it back too.

Cause: a list forgets a purge, and the word of a cell that serves a database is the last (LIST-4).
"""
from _disks import *

with archived_shop() as (c, place, url):
    snapshot = c.copy(0, "snapshot")
    c("db", "drop", "shop", "--purge"), time.sleep(6)
    reboot_on(c, snapshot), ask(url, "select v from t", 20), time.sleep(20)
    answer = ask(url, "select v from t")
    with restored_fleet(c, place) as new:
        names = [it["name"] for it in new.json("db", "list")]
verdict(answer == ["first"] or "shop" in names, f"it gives {answer}, and a new cluster has {names}")
