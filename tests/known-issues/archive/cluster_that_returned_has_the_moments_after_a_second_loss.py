#!/usr/bin/python3
"""A lost cluster that came back takes over its successor's moments after a second `fleet restore`.

A is lost and restored as B. A's machine comes back for a while, commits a row of its own and takes a backup. B gives its own moments rightly (the control).
B is then lost and restored as C. There the same moment silently gives A's rows, and lacks B's.

Promise (docs/going-back.md): "If the old cluster comes back, what it does from then on is no moment of the new one's", and a moment has all that was acknowledged before it.
Cause: the list keeps a lineage without its date (services/control/src/directory/archived.rs:95), so calls/moments.rs `follows_recreation` knows only B's end; and
backup/src/rivals.rs `leave_out_rivals` ranks all lost clusters alike. (If the dates are kept, each must count only against its own lineage, or B's moments go too.)
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib")]
from _moments import *
from _recovery import SMALL

Q = "SELECT v FROM t ORDER BY 1"
with tempfile.TemporaryDirectory() as place:
    def succeed(c, archive):
        c("fleet", "restore", "--from", archive), c("fleet", "backups", "--to", place), time.sleep(4)

    with Cluster(*SMALL) as a, Cluster(*SMALL, port=PORT + 20) as b, Cluster(*SMALL, port=PORT + 40) as c:
        a("fleet", "backups", "--to", place)
        url = a.create("shop", 20, "100MB")
        sql(url, "CREATE TABLE t AS SELECT 'before' AS v"), await_backup(a, "shop"), time.sleep(5), a.kill(0)
        [first] = Path(place).glob("archive.*")
        succeed(b, first)
        [second] = set(Path(place).glob("archive.*")) - {first}
        sql(moved(url, b.port), "INSERT INTO t VALUES ('own')"), time.sleep(15)
        a.start(0), a.all_up(), sql(url, "INSERT INTO t VALUES ('stray')"), a("db", "backup", "shop"), time.sleep(3)
        then = moment()
        time.sleep(2), sql(url, "INSERT INTO t VALUES ('later')"), sql(moved(url, b.port), "INSERT INTO t VALUES ('later')"), time.sleep(5), a.kill(0)
        print("in B:", control := restored(b, "shop", then, Q))
        time.sleep(3), b.kill(0), succeed(c, second)
        seen = restored(c, "shop", then, Q)
assert control == [("before",), ("own",)], "the control fails"
verdict(seen != control, f"the moment that had {control} gives {seen}")
