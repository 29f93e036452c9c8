#!/usr/bin/python3
"""In a split database, two transactions deadlock across partitions while 3,500 lone updates queue for one of their rows. The node that has the queue then stands still
for seconds. On a node of one core its peers give it up, and all its databases fail over, though no node has failed: a neighbour's open transaction gets 40001.
2,500 waiters are enough for that, and 1,500 stall the neighbours for 0.4 s. On two cores, one of the two workers is gone for seven seconds.

Promise: docs/promises.md, "No statement, message or request panics, hangs or exhausts a node"; docs/shares.md, "Long statements take turns".
Cause: the whole queue is part of the cycle. The search walks that once for each waiter, and prunes only what leads to no cycle, so it takes the square of the queue
(transactions/coordinator/src/two_phase/deadlock.rs:165 and 189). It never yields, and is the node's own work, so the watchdog leaves it its worker.

The control is the same deadlock behind a queue of 100.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _busy import *

UPDATE = "UPDATE t SET v = v + 1 WHERE id = {}"


async def finish(client, row):
    answer = await client.outcome(UPDATE.format(row))
    await client.outcome("COMMIT")
    return answer


async def deadlocks(one, other, clients):
    """Some of these rows are at another partition than row 0."""
    for row in range(1, 9):
        await one("BEGIN; " + UPDATE.format(0)), await other("BEGIN; " + UPDATE.format(row))
        queue = asyncio.ensure_future(tally(it.outcome(UPDATE.format(0)) for it in clients))
        await asyncio.sleep(1)
        answers = await asyncio.gather(finish(one, row), finish(other, 0))
        await queue
        if c.logged(*SILENCE):
            break
    worst, ends = max(it.worst() for it in neighbours), [it.commit() for it in neighbours]
    print(f"behind {len(clients)}: the last two got {answers}. The neighbours waited {worst} s at most, and their open transactions got {ends}")
    return ends != ["COMMIT"] * 2


async def main():
    one, other, *clients = await crowd([c.through(url, node) for node in range(3)], 3502)
    assert not await deadlocks(one, other, clients[:100])
    [it.begin() for it in neighbours]
    return await deadlocks(one, other, clients)


with Host(cores=1, memory=1024) as c:
    url = c.tenant("shop", tps=5000)
    sql(url, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT generate_series(0, 999), 0")
    c.split("shop", 2)
    neighbours = [Neighbour(c, node, name=f"neighbour{node}") for node in (0, 1)]
    [c.move("shop", node, partition=node) for node in (0, 1)]
    has_failed_over = asyncio.run(main())
    silences = len(c.logged(*SILENCE))
verdict(has_failed_over, f"a neighbour's transaction was {'lost' if has_failed_over else 'kept'}, and nodes gave a peer up {silences} times")
