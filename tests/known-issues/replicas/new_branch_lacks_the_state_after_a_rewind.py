#!/usr/bin/python3
"""While a database is stopped for disks from before a rewind, `fleet restore` from the branch that they began does not bring it back.

Cause: the list names the later state (LIST-6), whose backups are in the former branch.
"""
from _disks import *

with archived_shop() as (c, place, url):
    snapshot = c.copy(0, "snapshot")
    c("db", "rewind", "shop", "--to", "latest")
    must(url, "insert into t values ('second')"), time.sleep(12)
    reboot_on(c, snapshot)
    assert until(lambda: "suspended" in str(ask(url, "select v from t")), 30), "it was not stopped"
    time.sleep(10)
    with restored_fleet(c, place, "--partial") as new:
        answer = ask(make_conninfo(url, port=new.port), "select v from t")
verdict(answer != ["first", "second"], f"a new cluster gives {answer}")
