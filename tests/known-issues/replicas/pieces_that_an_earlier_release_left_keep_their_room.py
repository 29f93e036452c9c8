#!/usr/bin/python3
"""The pieces of a large value whose row an earlier release deleted stay on the disks, and in backups while its table has another.

tests/backups/README.md says how `pieces` came to have them. They take 20,000 bytes there.

Cause: pieces are found only through their row (transaction/src/writing/overflow.rs), and nothing looks for those that have none.
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 1) as c:
    place = c.scratch / "backups"
    place.mkdir()
    c("fleet", "backups", "--to", place, "--every", "never")
    pinned = shutil.copytree(Path(__file__).resolve().parents[2] / "backups/pieces", c.scratch / "pieces")
    url = c("db", "restore", "shop", "--from", pinned)
    assert sql(url, "SELECT count(*) FROM log") == [(0,)]
    sql(url, "TRUNCATE log" if "control" in sys.argv else "VACUUM")
    sql(url, "INSERT INTO log VALUES (%s)", bytes(300000))
    c("db", "backup", "shop")
    stored = c.json("db", "backups", "shop")[0]["stored_bytes"]
    verdict(stored > 20000, f"the backup of a table of zeros has {stored} bytes")
