#!/usr/bin/python3
"""A test bed that was begun under 0.3.0 gives its original's rows for a moment from before its upgrade, once its own backups of that time are removed.

Cause: 0.3.0 did not note when a branch began, so services/backup/src/archive/beginnings.rs dates it from the first start of a later build.
"""
import os, sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib")]
from _moments import *
from _recovery import SMALL, snapshot

os.environ["PREVIOUS_ROOKERY_BIN"] = os.environ["ROOKERY_0_3_BIN"]
from _releases import Released

with tempfile.TemporaryDirectory(prefix="bug-") as place, Released(*SMALL) as c, contextlib.ExitStack() as ends:
    c("fleet", "backups", "--to", place)
    url, port = c.create("shop", 20, "100MB"), c.port + 100
    sql(url, "CREATE TABLE t AS SELECT 'before' AS v"), await_backup(c, "shop"), time.sleep(12)
    words = ["node", "--test-bed", "--data-dir", snapshot(c), "--join", f"127.0.0.1:{port}", "--advertise", f"127.0.0.1:{port}"]
    old = Path(f"/proc/{c.node(0)['pid']}/cmdline").read_text().split("\0")
    for option in "--secret-file", "--name", "--zone", "--cores", "--memory":
        words += [option, old[old.index(option) + 1]] if option in old else []
    for option, offset in ("--listen", 0), ("--api-listen", 1), ("--sql-listen", 2):
        words += [option, f"127.0.0.1:{port + offset}"]

    def bed(*words, **options):
        return c(*words, "--api", f"http://127.0.0.1:{port + 1}", check=False, timeout=90)

    def start(binary):
        process = subprocess.Popen([binary, *map(str, words)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        ends.callback(process.kill), time.sleep(4), bed("fleet", "forget", 0, "--accept-loss"), time.sleep(6)
        return process

    earlier, copy = start(os.environ["ROOKERY_0_3_BIN"]), make_conninfo(url, port=port + 2)
    bed("fleet", "backups", "--every", "10s", "--keep", 1)
    sql(copy, "INSERT INTO t VALUES ('own')"), sql(url, "INSERT INTO t VALUES ('original')"), time.sleep(3)
    then = moment()
    for _ in range(5):
        time.sleep(7), sql(copy, "INSERT INTO t VALUES ('later')"), sql(url, "INSERT INTO t VALUES ('later')"), bed("db", "backup", "shop")
    earlier.terminate(), earlier.wait(), start(BINARY)
    answer = bed("db", "restore", "then", "--from", "shop", "--at", then, "--tps", 1)
    seen = answer if refused(answer) else sql(make_conninfo(answer, port=port + 2), "SELECT v FROM t ORDER BY 1")
verdict(not refused(seen) and ("original",) in seen, f"the test bed's moment gives {seen}")
