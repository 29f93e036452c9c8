#!/usr/bin/python3
"""When many databases are loaded at once on very small disks, the nodes' logs take the reserve, and a neighbour's writes get 53100 for some seconds.

Promise: docs/promises.md: "No tenant fills a disk". A node has been seen with under 2 MB free, where one more write to its log would have ended it.

Each node has a disk of 100 MB, a tmpfs in a mount namespace of this script's own. `disk.restores` in `make siege-of-disks` shows the same.

Cause: to give old files up, the log's engine first writes the entries that they still hold again, and many small partitions keep all of theirs. `Footprint`
(storage/src/durable/reserve.rs) sets room aside for a flush and a compaction, and none for that. A fix would count the log's live entries there too.
"""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})

c = Cluster()
disks = [c.dir / f"node-{index}" for index in range(3)]
with contextlib.ExitStack() as stack:
    stack.callback(shutil.rmtree, c.scratch, ignore_errors=True)
    for disk in disks:
        disk.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "disk", disk], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", disk])
    neighbour = connect(stack.enter_context(c).create("neighbour", 100))
    neighbour.execute("CREATE TABLE t (n int)")
    (vault := c.scratch / "vault").mkdir()
    c("fleet", "backups", "--to", vault, "--every", "never")
    sql(c.create("shop", 10), "CREATE TABLE t AS SELECT (SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 2000) WHERE n > 0) FROM generate_series(1, 60) n")
    c("db", "backup", "shop")
    refusals, least, names = 0, 100, [f"copy{n}" for n in range(12)]
    for attempt in range(4):
        with ThreadPoolExecutor(len(names)) as pool:
            pool.map(lambda name: c("db", "restore", name, "--from", "shop", "--no-wait", check=False), names)
            end = time.time() + 8
            while time.time() < end:
                least = min(least, *(shutil.disk_usage(disk).free >> 20 for disk in disks))
                try:
                    neighbour.execute("INSERT INTO t VALUES (1)")
                except psycopg.errors.DiskFull:
                    refusals += 1
                time.sleep(0.02)
        if refusals:
            break
        for name in names:
            c("db", "drop", name, check=False)
        time.sleep(5)
    verdict(refusals > 0, f"the neighbour was refused {refusals} times, and a disk was down to {least} MB")
