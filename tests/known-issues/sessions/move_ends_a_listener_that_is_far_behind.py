#!/usr/bin/python3
"""A planned move ends a listener for which over 8 MiB of notifications wait.

Cause: they are passed on in one entry of the log (CARRIED_BYTES_MAX, in backend/src/channels.rs). Control: a tenth as many.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from statements._compare import ask


def after_a_move(batches):
    with connect(url) as listener:
        listener.execute("LISTEN news"), listener.execute("BEGIN")
        for _ in range(batches):
            sql(url, "SELECT pg_notify('news', g || repeat('x', 7000)) FROM generate_series(1, 150) g")
        c("db", "move", "app", "--partition", c.json("db", "show", "app")["partitions"][0]["id"], "--to", (int(c.leader("app")) + 1) % 3, "--wait"), time.sleep(3)
        ask(listener, "COMMIT"), time.sleep(3)
        return ask(listener, "SELECT 1")


with Cluster() as c:
    c("fleet", "autopilot", "off")
    url = c.create("app", tps=100)
    assert after_a_move(2) == [(1,)]
    answer = after_a_move(20)
verdict(answer != [(1,)], f"the listener's next statement is answered {answer}")
