#!/usr/bin/python3
"""A database that has filled the disks cannot be emptied with one DELETE, though it can in parts, or with TRUNCATE.

Promise: docs/promises.md: "growth gets 53100 first, and reads, deletes and drops go on".

Each node has a disk of 100 MB, a tmpfs in a mount namespace of this script's own.

Cause: a delete logs and stages every key before it commits, and frees nothing until then. So its keys, with their copies, must fit in the reserve (DISK-5 in transaction/src/writing/disks.rs).
For any condition that cannot be avoided. A DELETE of all of a table's rows could be logged as a range, and is not.
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})

c = Cluster()
with contextlib.ExitStack() as stack:
    stack.callback(shutil.rmtree, c.scratch, ignore_errors=True)
    for disk in (c.dir / f"node-{index}" for index in range(3)):
        disk.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "disk", disk], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", disk])
    session = connect(stack.enter_context(c).create("shop"))
    session.execute("CREATE TABLE t (key text PRIMARY KEY)")
    refusals = 0
    while refusals < 10:
        try:
            session.execute("INSERT INTO t SELECT (SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 30) WHERE n > 0) FROM generate_series(1, 300) n")
            refusals = 0
        except psycopg.errors.DiskFull:
            refusals += 1
            time.sleep(0.3)
    try:
        verdict(False, session.execute("DELETE FROM t").statusmessage)
    except psycopg.errors.DiskFull as error:
        verdict(True, str(error))
