#!/usr/bin/python3
"""A transaction holds a row for 40 s while 1,000 clients wait to update it. It commits, and the queue then moves by one or two clients a second,
on an idle node, where it took under a second in all. The database's other statements of over 4 ms crawl too, so a count that takes
a tenth of a second gets no answer in a minute. It takes only that another database is in use on the same node. With 300 clients it lasts a minute.

Promise: docs/shares.md, "Waiting for locks, the disk or the client is free", and docs/promises.md, "it waits a bounded time". Overload ends with its cause.
Cause: a waiter wakes every 50 ms to look for readers in its way (transactions/transaction/src/transaction.rs:928). After half a minute those polls add up to 4 ms, and
it counts as a long statement for good (transactions/admission/src/permit.rs:152). Among other tenants, each of its polls then needs a turn, and keeps that for 2 ms
though it only sleeps (line 185). A tenant has one turn at a time on a node of two cores. So whoever is granted the row waits 2 ms for each other waiter before it goes on.

The control is the same crowd behind a lock of two seconds. Without the neighbour it passes too.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _busy import *

CLIENTS, UPDATE, COUNT = 1000, "UPDATE t SET v = v + 1 WHERE id = 0", "SELECT count(*) FROM generate_series(1, 1000000) g WHERE g % 7 = 0"


async def behind_a_lock(holder, other, clients, seconds):
    await holder(f"BEGIN; {UPDATE}")
    waits = [asyncio.ensure_future(it.outcome(UPDATE)) for it in clients]
    await asyncio.sleep(seconds)
    await holder("COMMIT")
    began = time.time()
    answers, count = await asyncio.gather(tally(waits, 60), tally([other.outcome(COUNT)], 60))
    print(f"{time.time() - began:.0f} s after a lock of {seconds} s: {answers}; the count: {count}; cores in use: {await asyncio.to_thread(c.cores_in_use)}")
    return answers.get("NO ANSWER", 0)


async def main():
    url = c.tenant("shop", tps=5000)
    sql(url, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (0, 0)")
    holder, other, *clients = await crowd(url, CLIENTS + 2)
    assert await behind_a_lock(holder, other, clients, 2) == 0
    return await behind_a_lock(holder, other, clients, 40)


with Host(cores=2, memory=1024) as c:
    Neighbour(c)
    waiting = asyncio.run(main())
verdict(waiting > 0, f"a minute after the lock was freed, {waiting} of {CLIENTS} updates had no answer")
