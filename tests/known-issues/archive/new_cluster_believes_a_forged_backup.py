#!/usr/bin/python3
"""Another cluster's backup is put under a lost cluster's name. `fleet restore` serves its rows at the lost database's URL.

Cause: the key that signs a cluster's files is only on its disks (services/backup/src/signing.rs), so its successor can verify nothing.
A fix needs a secret that the operator brings to the new cluster, as the key of `--backup-key-file` is.
"""
from _archive import *

with Cluster("--nodes", 1, *SMALL) as c, Cluster("--nodes", 1, *SMALL, port=PORT + 50) as other:
    (own, url), (foreign, other_url) = ((directory_place(it), it.create("shop", tps=100)) for it in (c, other))
    sql(url, TABLE), sql(other_url, TABLE), [sql(other_url, HUNDRED) for _ in range(20)]
    [genuine, forged] = (Path(it("db", "backup", "shop", "--force")) for it in (c, other))
    time.sleep(5), c.kill(0)
    planted = genuine.with_name(forged.name.replace(forged.name.split("-")[1], genuine.name.split("-")[1]))
    shutil.copytree(forged, planted, ignore=shutil.ignore_patterns("*.name"))
    with successor(c, own) as (new, answer):
        rows = count_at(new, url)
verdict(bool(rows), f"the table that was empty has {rows} rows")
