#!/usr/bin/python3
"""Disks from between a rewind and the `db undrop` that undid it serve the rewound state, and are not stopped.

Cause: that state knows of the one that came back, as its own past, so LIST-5 passes it.
"""
from _disks import *

with archived_shop() as (c, place, url):
    former = c.json("db", "show", "shop")["id"]
    c("db", "rewind", "shop", "--to", "latest"), time.sleep(6)
    snapshot = c.copy(0, "snapshot")
    c("db", "drop", "shop"), c("db", "undrop", "shop", "--id", former)
    must(url, "insert into t values ('second')"), time.sleep(12)
    reboot_on(c, snapshot)
    is_stopped = until(lambda: "suspended" in str(ask(url, "select v from t")), 30)
    answer = ask(url, "select v from t")
verdict(not is_stopped and lacks(answer, "second"), f"after 30 s it gives {answer}")
