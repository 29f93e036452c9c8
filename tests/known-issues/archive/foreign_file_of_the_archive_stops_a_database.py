#!/usr/bin/python3
"""A file of another cluster's archive that is put into this one's stops a sound database at its next start, as if it were on old disks.

Cause: only the lists of databases are signed. The witness (services/backup/src/archive/witness.rs) believes any file whose checksums are right.
"""
from _archive import *

with Cluster("--nodes", 1, *SMALL) as c, Cluster("--nodes", 1, *SMALL, port=PORT + 100) as other:
    (own, url), (foreign, other_url) = ((directory_place(it), it.create("shop", tps=100)) for it in (c, other))
    sql(url, TABLE), sql(other_url, TABLE), [sql(other_url, HUNDRED) for _ in range(20)], time.sleep(5)
    c.kill(0)
    for file in foreign.glob("archive.*/incoming/*.log"):
        shutil.copy(file, next(own.glob("archive.*/incoming")))
    c.start(0), time.sleep(5), c("db", "show", "shop", check=False), time.sleep(10)
    failure = c.json("db", "list")[0].get("failure")
verdict("is stopped" in (failure or ""), f"its failure: {failure}")
