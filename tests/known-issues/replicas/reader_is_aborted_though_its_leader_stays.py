#!/usr/bin/python3
"""Tries for a short reader that gets 40001 during splits and moves, or for another cause than a failover while nodes are paused too.

A few such were seen in long runs, and have not been reproduced: journal/open-faults-of-nodes-and-sessions.md. So this usually passes.
"""
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from _disks import *

is_over = are_faults_on = False


def work(client):
    outcomes = Counter()
    while not is_over:
        with contextlib.suppress(psycopg.OperationalError), connect(c.door(url, client % 3)) as session:
            while not is_over:
                rows = [f"id = {random.randrange(200)}" for _ in range(3)]
                if client < 2:
                    session.execute(f"UPDATE t SET n = n + 1 WHERE {rows[0]} OR {rows[1]}")
                    continue
                try:
                    with session.transaction():
                        for row in rows:
                            session.execute(f"SELECT n FROM t WHERE {row}")
                            time.sleep(random.uniform(0, 0.05))
                    outcomes["committed"] += 1
                except psycopg.errors.SerializationFailure as error:
                    message = error.diag.message_primary
                    is_excused = are_faults_on and ("failover" in message or "leader" in message)
                    outcomes["failed over" if is_excused else message] += 1
    return outcomes


def pause_some():
    node = random.randrange(3)
    time.sleep(random.uniform(0, 0.5))
    c.pause(node), time.sleep(random.uniform(0.3, 2)), c.resume(node)


with Lab(*SMALL) as c, ThreadPoolExecutor(13) as pool:
    url = c.create("shop")
    must(url, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(0, 199), 0")
    outcomes, turn = pool.map(work, range(12)), 0
    try:
        for are_faults_on in False, True:
            end = time.monotonic() + int(os.environ.get("SECONDS_MIN", 20)) / 2
            while time.monotonic() < end:
                turn, fault = turn + 1, pool.submit(pause_some if are_faults_on else int)
                with contextlib.suppress(RuntimeError):
                    c.split("shop", 1 + turn % 4)
                    c.move("shop", turn % 3)
                fault.result()
    finally:
        is_over = True
    outcomes = sum(outcomes, Counter())
assert outcomes["committed"]
verdict(bool(outcomes.keys() - {"committed", "failed over"}), f"in {turn} splits and moves: {dict(outcomes)}")
