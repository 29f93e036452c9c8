#!/usr/bin/python3
"""600 small databases each run 800 different short queries, as applications with an ORM do, twelve at a time in all. Every node of 512 MiB grows steadily to 1.5 GiB,
which on real machines ends all three at about the same moment. Nothing is refused, and no cache gives way.

Promise: O6; docs/shares.md, "All memory is charged ... plans", and "Tenants together may hold 70% of a node's memory, or less if the process would otherwise pass 90%".
Cause: a budget counts toward its tenant and its node only in whole steps of 32 KiB (base/budget/src/slot.rs:130). A cached plan of 9 KiB is all that is left of its
short transaction's budget, so it counts for nothing. `is_memory_tight` then compares zero with zero (base/budget/src/limits.rs), and each database keeps its 1,024 plans
(query/sql/src/cache.rs:67).

The control is 300 queries each, of ten kinds.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _busy import *

DATABASES, TABLES, KINDS, MEMORY = 600, 29, 800, 512


async def main():
    clients, door, answers = await crowd(urls, DATABASES), asyncio.Semaphore(12), collections.Counter()

    async def everywhere(statement):
        async def run(client):
            async with door:
                answers[(await client.outcome(statement))[:40]] += 1

        await asyncio.gather(*map(run, clients))

    columns = "id bigint PRIMARY KEY, name text NOT NULL UNIQUE, a int, b text, c timestamptz, d jsonb, e numeric, f bool, g text, h text"
    await everywhere("; ".join(f"CREATE TABLE t{at} ({columns})" for at in range(TABLES)))
    for kinds, rounds in (10, 300), (KINDS, KINDS):
        for kind in (at % kinds for at in range(rounds) if not c.killed):
            await everywhere(f"SELECT * FROM t{kind % TABLES} x JOIN t{kind // TABLES} y USING (name) WHERE x.id = 1")
        print(f"{rounds} queries of {kinds} kinds in each database: {c.peaks} MiB; {dict(answers)}")
        assert kinds == KINDS or max(c.peaks) < MEMORY


with Host(cores=1, memory=MEMORY) as c, ThreadPoolExecutor(12) as pool:
    urls = list(pool.map(lambda at: c.create(f"shop{at}", tps=50, size="100MB"), range(DATABASES)))
    asyncio.run(main())
    peaks, ended = c.peaks, c.ended()
verdict(max(peaks) > MEMORY * 1.25 or bool(ended), f"nodes of {MEMORY} MiB reached {peaks}")
