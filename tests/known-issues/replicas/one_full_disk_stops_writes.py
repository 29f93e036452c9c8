#!/usr/bin/python3
"""Another program fills one node's disk, and a database gets 53100 though its other two replicas have room.

That disk is a tmpfs in a mount namespace of this script's own.

Cause: a write must fit on the disk of every voter that answers (transaction/src/writing/disks.rs).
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
    disk = c.dir / "node-0"
    disk.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "disk", disk], check=True)
    stack.callback(subprocess.run, ["umount", "--lazy", disk])
    url = stack.enter_context(c).create("shop")
    sql(url, "CREATE TABLE t (n int)")
    (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - (4 << 20)))
    time.sleep(3)
    try:
        verdict(False, sql(url, "INSERT INTO t VALUES (1)"))
    except psycopg.errors.DiskFull as error:
        verdict(True, str(error))
