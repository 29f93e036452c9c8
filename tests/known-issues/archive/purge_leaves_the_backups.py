#!/usr/bin/python3
"""The rows of a purged database can still be restored from its backups.

Cause: a purge by mistake, or with a stolen token, looks like any other. See journal/what-a-restore-can-know.md.
"""
from _archive import *

with Cluster(*SMALL) as c:
    place, url = directory_place(c), c.create("shop", tps=100)
    sql(url, TABLE), sql(url, HUNDRED), c("db", "backup", "shop")
    c("db", "drop", "shop", "--purge"), time.sleep(5)
    copy = c("db", "restore", "copy", "--from", place / "shop", check=False)
    rows = None if refused(copy) else sql(copy, COUNT)[0][0]
verdict(rows == 100, f"after the purge, a restore gave {rows} rows")
