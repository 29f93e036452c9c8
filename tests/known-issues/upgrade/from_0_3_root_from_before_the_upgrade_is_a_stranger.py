#!/usr/bin/python3
"""The root cell comes back on disks from before `fleet upgrade`. The other cell then calls each new backup of the root's databases damaged, and takes their archive for absent.
CONTROL=1 leaves the first `fleet upgrade` out.

Promise (docs/backups.md): "A backup that is listed restores"; (docs/going-back.md): any moment since the oldest backup can be restored.
Cause: root_sync.rs `copy_from_root` keeps `Subject::Signing` at cell 1, which goes on demanding signatures. The root has no key, and nothing gives it one.
"""
import os, sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib")]
from _moments import *
from _recovery import *

os.environ["PREVIOUS_ROOKERY_BIN"] = os.environ["ROOKERY_0_3_BIN"]
from _releases import Released

TABLE, COUNT = "CREATE TABLE t (id serial PRIMARY KEY, v text)", "SELECT count(*) FROM t"
HUNDRED = "INSERT INTO t (v) SELECT 'x' FROM generate_series(1, 100)"


def logged(c, text):
    return any(text in it.read_text(errors="replace") for it in c.dir.rglob("*.log") if it.stat().st_size < 1e8)


ROOT = 0, 1, 2
with Released("--nodes", 6, "--zones", 3, "--cell-nodes", 3, "--node-cores", 2, "--node-memory", "1GiB") as c:
    (place := c.scratch / "backups").mkdir(), c("fleet", "backups", "--to", place)
    url = c.create("shop", 20, "100MB")
    c("db", "move", "shop", "--cell", 0, "--wait", check=False), sql(url, TABLE), sql(url, HUNDRED), c("db", "backup", "shop"), c.roll()
    pids = [c.node(i)["pid"] for i in ROOT]
    [os.kill(it, signal.SIGSTOP) for it in pids], time.sleep(0.2)
    [subprocess.run(["cp", "-a", c.dir / f"node-{i}", c.scratch / f"disk-{i}"], check=True) for i in ROOT]
    [os.kill(it, signal.SIGCONT) for it in pids], c.all_up(), time.sleep(2)
    if not os.environ.get("CONTROL"):
        c("fleet", "upgrade"), until(lambda: logged(c, "only this cluster's own files")), time.sleep(3)
    c.kill(*ROOT), time.sleep(1)
    [(shutil.rmtree(c.dir / f"node-{i}"), os.rename(c.scratch / f"disk-{i}", c.dir / f"node-{i}")) for i in ROOT]
    c.start(*ROOT)
    until(lambda: c.all_up(3) or [c("fleet", "forget", i, "--accept-loss", check=False) for i in (0, 1)] and False)
    sql(url, COUNT), time.sleep(5), sql(url, HUNDRED), time.sleep(1.5)
    time.sleep(1.5), sql(url, HUNDRED), time.sleep(3), c("db", "backup", "shop")
    other = "--api", c.node(3)["api"]
    seen = c("db", "restore", "copy", "--from", "shop", "--tps", 1, *other, check=False)
    seen = seen if refused(seen) else sql(seen, COUNT)
verdict(seen != [(300,)], f"through the other cell the restore gives {seen}")
