#!/usr/bin/python3
"""A cluster of 0.3.0 runs `fleet restore` on the place of one of format 16. It restores nothing, and the running cluster loses the moments of its last two minutes.

Cause: 0.3.0 first sorts the files in `incoming`, and leaves their signatures out, so their own cluster takes them for a stranger's.
A list that 0.3.0 cannot read would stop it, but would not be followed by a snapshot that comes back with that release.
"""
import os, sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib")]
from _moments import *
from _recovery import SMALL
import cluster

os.environ["PREVIOUS_ROOKERY_BIN"] = os.environ["ROOKERY_0_3_BIN"]
from _releases import NEW, Released

COUNT = "SELECT count(*) FROM t"
with tempfile.TemporaryDirectory(prefix="bug-") as place, Cluster(*SMALL) as c:
    c("fleet", "backups", "--to", place)
    url = c.create("shop", 20, "100MB")
    await_backup(c, "shop"), time.sleep(3), sql(url, "CREATE TABLE t AS SELECT 1 AS v"), time.sleep(2)
    then = moment()
    time.sleep(2), sql(url, "INSERT INTO t VALUES (2)"), time.sleep(4)
    assert restored(c, "shop", then, COUNT) == [(1,)]
    with Released(*SMALL, port=PORT + 100) as drill:
        drill("fleet", "restore", "--from", place, check=False, timeout=60)
    cluster.BINARY = NEW
    seen = restored(c, "shop", then, COUNT)
verdict(seen != [(1,)], f"the moment gives {seen}")
