#!/usr/bin/python3
"""A loop that creates a database, fills 40 MB and drops it gets 53100 on disks of 400 MB.

Promise: docs/dropping.md: "a program that drops and creates in a loop purges its own leftovers".

Each node's disk is a tmpfs in a mount namespace of this script's own.

Cause, by reading: a dropped database is purged only after the next creation, and its rows count as live, and again as room for
a compaction, until their files are rewritten (storage/src/durable/reserve.rs). That waits for a timer, and for room.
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
    for turn in range(14):
        try:
            fill(c.create("ci", 10, "200MB"), 40)
        except psycopg.errors.DiskFull as error:
            verdict(True, f"in round {turn}: {error}")
        c("db", "drop", "ci")
    verdict(False, "no round was refused")
