#!/usr/bin/python3
"""A loop that creates a database, fills 40 MB and drops it can get 53100 on disks of 400 MB before a creation is refused.

Promise: docs/dropping.md: where dropped databases take too much room, what would be added is refused. It shows in some runs only.

Each node's disk is a tmpfs in a mount namespace of this script's own.

Cause, by reading: a creation is refused only once dropped databases hold more than is free (control/src/directory/dropped.rs), and new rows
take several times their size until they are compacted (storage/src/durable/reserve.rs).
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _disks import fill

if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})

c = Cluster("--node-cores", 2, "--node-memory", "1GB")
with contextlib.ExitStack() as stack:
    stack.callback(shutil.rmtree, c.scratch, ignore_errors=True)
    for disk in (c.dir / f"node-{index}" for index in range(3)):
        disk.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "disk", disk], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", disk])
    stack.enter_context(c)
    for turn in range(7):
        while "--purge" in (url := c("db", "create", "ci", "--size", "200MB", "--tps", 10, check=False)):
            for it in c.json("db", "list", "--dropped"):
                c("db", "drop", "ci", "--purge", "--id", it["id"])
        try:
            fill(url, 40)
        except psycopg.errors.DiskFull as error:
            verdict(True, f"in round {turn}: {error}")
        c("db", "drop", "ci")
    verdict(False, "no round was refused")
