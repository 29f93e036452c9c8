#!/usr/bin/python3
"""While clocks differ, a moment can reorder the first commits after a rest, if the leaders crash before those are surveyed.

Cause: neither a clean cut nor a doubt is logged by then. See journal/bugs/moment-was-reordered-in-a-fault.md.
"""
from _archive import *

with Cluster(*SMALL) as c:
    _, url = directory_place(c), c.create("app", tps=1000, size="100MB")
    c("fleet", "autopilot", "off"), sql(url, "CREATE TABLE t (id int PRIMARY KEY)"), c.split("app", 2)
    for first in 1, 13, 25:
        clock_of(c, 1)(3)
        for node, partition in enumerate(c.json("db", "show", "app")["partitions"]):
            until(lambda: not refused(c("db", "move", "app", "--partition", partition["id"], "--to", node, "--wait", check=False)))
        c("db", "backup", "app", "--force")
        pids, sessions = [it["pid"] for it in c.status()["nodes"]], [connect(url) for _ in range(12)]
        time.sleep(7)
        for n, session in enumerate(sessions, first):
            session.execute(f"INSERT INTO t VALUES ({n})")
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        after = moment(time.time() + 0.5)
        time.sleep(3), restart_all(c), c.all_up()
        answer = restored(c, "app", after, "SELECT coalesce(max(id), 0) - count(*) FROM t")
        if holes := 0 if refused(answer) else answer[0][0]:
            break
verdict(holes > 0, f"a moment lacks {holes} commits that were acknowledged before its last began")
