#!/usr/bin/python3
"""Tries for a wait of a minute until all nodes are `up`, after an old disk has met a laggard. All share one core with their clients.

It was seen once, and has not been reproduced: journal/bugs/wait-to-be-up-was-not-explained.md. So this usually passes.
"""
import random
from concurrent.futures import ThreadPoolExecutor

from _disks import *

os.sched_setaffinity(0, [random.choice(list(os.sched_getaffinity(0)))])
is_over = False


def write(client):
    while not is_over:
        with contextlib.suppress(psycopg.Error), connect(c.door(url, client % 3), connect_timeout=3) as session:
            while not is_over:
                session.execute("INSERT INTO t SELECT gen_random_uuid() FROM generate_series(1, 10)")
        time.sleep(0.2)


with Lab(*SMALL) as c, ThreadPoolExecutor(6) as pool:
    url = c.create("shop")
    must(url, "CREATE TABLE t (id uuid PRIMARY KEY)")
    c.split("shop", 4)
    pool.map(write, range(6))
    waits, end = [], time.monotonic() + int(os.environ.get("SECONDS_MIN", 20))
    try:
        while time.monotonic() < end and max(waits, default=0) < 60:
            old, laggard, third = random.sample(range(3), 3)
            copy = c.copy(old, f"copy-{len(waits)}")
            c.kill(laggard)
            time.sleep(2)
            c.kill(old)
            c.roll_back(old, copy)
            c.start(old, laggard)
            began = time.monotonic()
            c.all_up(60)
            waits.append(round(time.monotonic() - began, 1))
        awaited = [node["waiting_for"] for node in c.status()["nodes"] if not node["up"]]
    finally:
        is_over = True
        c("local", "down", "--dir", c.dir, check=False)
verdict(max(waits) >= 60, f"all were up after {waits} s; still awaited: {awaited}")
