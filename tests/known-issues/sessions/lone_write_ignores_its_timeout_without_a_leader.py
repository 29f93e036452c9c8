#!/usr/bin/python3
"""A lone UPDATE that only waits for a lock ignores its timeout once its partition has lost its majority, and gets 40003 after 30 s.

Promise (docs/promises.md): "any statement can be cancelled".

Cause: a write that commits by itself is sent along with its commit, so a gateway that loses the reply cannot know that it was only waiting
(`resolve` in gateway/src/outcome.rs). The leader would have to say so first, and the commit would then need a step of its own.
"""
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 5) as c:
    c("fleet", "autopilot", "off")
    url = c.create("shop")
    sql(url, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)")
    partition = c.json("db", "show", "shop")["partitions"][0]
    pids = [c.node(node)["pid"] for node in sorted(partition["replicas"], key=lambda node: node != partition["leader"])[:2]]
    url = c.through(url, next(node for node in range(5) if node not in partition["replicas"]))
    holder, waiter = connect(url), connect(url)
    holder.execute("BEGIN; UPDATE t SET v = 2")
    waiter.execute("SET statement_timeout = '5s'")
    update = ThreadPoolExecutor().submit(waiter.execute, "UPDATE t SET v = 3")
    time.sleep(2)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    is_waiting = bool(wait([update], 10).not_done)
    verdict(is_waiting, f"12 s into a timeout of 5 s, the UPDATE {'had no answer' if is_waiting else 'had its answer'}")
