#!/usr/bin/python3
"""When a stuck slot's backlog passes its bound, a slot that is just being made is given up first, though it keeps no backlog. Its maker gets 55000.

Promise: "Beyond that the slowest slot is lost" (docs/change-stream.md).
Cause: `weed` takes the least `Option` of a position (services/backend/src/stream/upkeep.rs:163), and a slot that has been reserved and not started has `None`.
The order is read from the node's log, since new_slot_is_lost_for_an_old_ones_backlog.py loses new slots after the slow one too.
"""
import itertools
from concurrent.futures import ThreadPoolExecutor

import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _recovery import *
from _stream import *


def make_slots(url, maker, done):
    with Consumer(url) as consumer:
        while not done.is_set():
            for command in "CREATE_REPLICATION_SLOT new{} LOGICAL pgoutput", "DROP_REPLICATION_SLOT new{}":
                with contextlib.suppress(Refused):
                    consumer(command.format(maker))


def first_lost(name, makers):
    url, done = megabyte_table(c, name, "20MB"), threading.Event()
    make_slot(url, "stuck")
    with ThreadPoolExecutor() as pool:
        try:
            [pool.submit(make_slots, url, maker, done) for maker in range(makers)]
            assert wait_for(lambda: (churn(url), time.sleep(0.2)) and slots(url)["stuck"][0] == "lost")
        finally:
            done.set()
    events = [json.loads(line) for log in c.dir.glob("node-*.log") for line in log.open() if "slot is lost" in line]
    tenant = c.json("db", "show", name)["id"]
    return next(it["slot"] for it in events if it["tenant"] == tenant)


with Cluster("--nodes", 3) as c:
    assert first_lost("control", 0) == "stuck"
    first = next((it for it in (first_lost(f"shop{attempt}", 6) for attempt in range(10)) if it != "stuck"), "stuck")
verdict(first != "stuck", f"the first slot to be given up was {first}")
