#!/usr/bin/python3
"""A statement of 3 MB waits for seconds behind another database's large ones, and ignores its timeout meanwhile.

Promise (docs/promises.md): "any statement can be cancelled".

How it shows: both databases have their leader at one node and their clients at another. Twelve sessions of one keep sending 40 MB parameters.

Cause: calls of over 2 MiB share one paced lane of the link, first in, first out, whoever sent them (node/src/network/frame.rs), and a call
that is queued cannot be taken back. So the wait is the bytes that the neighbour's sessions may hold, at 250 MB/s.
"""
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 3) as c:
    c("fleet", "autopilot", "off")
    by_leader = {}
    # Of four databases on three nodes, two have the same leader.
    for name in "abcd":
        url = c.create(name)
        sql(url, "SELECT")
        by_leader.setdefault(c.leader(name), []).append(url)
    leader, urls = max(by_leader.items(), key=lambda it: len(it[1]))
    noisy, quiet = (c.through(url, (leader + 1) % 3) for url in urls[:2])
    large, is_over = bytes(40 << 20), threading.Event()

    def keep_sending():
        while not is_over.is_set():
            with contextlib.suppress(psycopg.Error), connect(noisy) as connection:
                while not is_over.is_set():
                    connection.execute("SELECT length(%b)", [large])

    for _ in range(12):
        threading.Thread(target=keep_sending, daemon=True).start()
    client, longest, end = connect(quiet), 0, time.time() + 20
    client.execute("SET statement_timeout = '100ms'")
    while longest < 1 and time.time() < end:
        began = time.time()
        with contextlib.suppress(psycopg.OperationalError):
            client.execute("SELECT length(%b)", [bytes(3 << 20)])
        longest = max(longest, time.time() - began)
    is_over.set()
    verdict(longest >= 1, f"with a timeout of 0.1 s, the statement took up to {longest:.1f} s")
