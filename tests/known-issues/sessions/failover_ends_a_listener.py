#!/usr/bin/python3
"""A listener at another node loses its connection when its database's leader fails, though nothing was notified.

Promise (docs/promises.md): a session survives the loss of any node but its own.
Cause: notifications are only in the leader's memory, so nobody can tell that none was lost. Control: a session that does not listen.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from statements._compare import ask

with Cluster() as c:
    c("fleet", "autopilot", "off")
    url = c.create("app", tps=100)
    leader = int(c.leader("app"))
    plain, listener = (connect(c.through(url, (leader + 1) % 3)) for _ in range(2))
    listener.execute("LISTEN news")
    c.kill(leader), time.sleep(5)
    assert ask(plain, "SELECT 1") == [(1,)]
    answer = ask(listener, "SELECT 1")
verdict(answer != [(1,)], f"the listener's next statement is answered {answer}")
