#!/usr/bin/python3
"""While some 2,050 sessions wait in pg_advisory_lock, its holder cannot free it: pg_advisory_unlock gets 40001, "4096 transactions are open", however often
it is tried. So does every other statement of the database, `SELECT 1` and pg_terminate_backend too. That lasts until some client hangs up.

Promise: a database may have 5,000 connections at each node (docs/sessions.md, which names no limit of 4,096), and "after a fault heals ... no lock is left"
(docs/promises.md). What frees locks is "never held up" (docs/shares.md).
Cause: a partition admits 4,096 open transactions (transactions/transaction/src/leader/transactions.rs:126). Each of a session's locks is a transaction of its
own (services/backend/src/advisory.rs, `begin`), so a waiter counts twice, and the statement that would free the lock must begin a transaction too.
If the number that are open is odd, one place stays free, and all goes on. So the holder here has two locks.

The control is the same with 1,900 waiters.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _busy import *


async def take_and_free(client):
    answer = await client.outcome("SELECT pg_advisory_lock(1)")
    return await client.outcome("SELECT pg_advisory_unlock(1)") if answer == "SELECT 1" else answer


async def is_stuck(holder, other, clients):
    await holder("SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
    waits = []
    for client in clients:
        waits.append(asyncio.ensure_future(take_and_free(client)))
        await asyncio.sleep(0.001)
    await asyncio.sleep(2)
    for _ in range(3):
        answers = await asyncio.gather(holder.outcome("SELECT pg_advisory_unlock_all()"), other.outcome("SELECT 1"))
        print(f"with {len(clients)} waiters, the holder's unlock and another's SELECT 1: {answers}")
        if answers[0] == "SELECT 1":
            break
    print(await tally(waits, 20))
    return answers[0] != "SELECT 1"


async def main():
    holder, other, *clients = await crowd(c.tenant("shop", tps=5000), 2202)
    assert not await is_stuck(holder, other, clients[:1900])
    return await is_stuck(holder, other, clients)


with Host(cores=2, memory=2048) as c:
    stuck = asyncio.run(main())
verdict(stuck, "the holder " + ("could not free its lock in three tries" if stuck else "freed its lock"))
