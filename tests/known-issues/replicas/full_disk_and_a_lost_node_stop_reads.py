#!/usr/bin/python3
"""Another program fills one node's disk, writes go on, and the leader is then killed. The database answers no read.

That disk is a tmpfs in a mount namespace of this script's own.

Cause: the replica there has fallen behind, and has no room to catch up (multiraft/src/host/shortage.rs). No new leader can serve without it.
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})

c = Cluster("--node-cores", 2, "--node-memory", "1GiB")
with contextlib.ExitStack() as stack:
    stack.callback(shutil.rmtree, c.scratch, ignore_errors=True)
    disk = c.dir / "node-0"
    disk.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "disk", disk], check=True)
    stack.callback(subprocess.run, ["umount", "--lazy", disk])
    url = stack.enter_context(c).create("shop")
    c("fleet", "autopilot", "off")
    c("db", "move", "shop", "--partition", c.json("db", "show", "shop")["partitions"][0]["id"], "--to", 1, "--wait", check=False)
    session = connect(c.through(url, 2))
    session.execute("CREATE TABLE t (v bytea)")
    (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - (4 << 20)))
    time.sleep(3)
    for _ in range(100):
        session.execute("INSERT INTO t VALUES (%b)", [os.urandom(100000)])
    c.kill(1)
    time.sleep(5)
    session.execute("SET statement_timeout = '15s'")
    try:
        verdict(False, session.execute("SELECT count(*) FROM t").fetchall())
    except psycopg.OperationalError as error:
        verdict(True, f"{error.sqlstate}: {error}")
