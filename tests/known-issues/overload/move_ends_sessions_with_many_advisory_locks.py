#!/usr/bin/python3
"""Four sessions hold 1,000 advisory locks each, which is within their limit. A planned move of the idle leader takes the locks from them: their next
statements get 57P01, and a rival gets the keys. A fifth such session could not have taken its locks: it gets 40001, "4096 transactions are open".

Promise: docs/promises.md, "A planned move of a leader aborts no transaction, and ends no advisory lock"; docs/compatibility.md allows a session 1,024.
Cause: each lock is a transaction of its own, and after a move a second one is begun for each before the first is ended (services/backend/src/advisory.rs,
`adopt_locks`). Both count toward a partition's 4,096 (transactions/transaction/src/leader/transactions.rs:126), and a refusal is taken for a loss.

The control is the same with 400 locks each.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _busy import *


def losers(name, locks):
    url = c.tenant(name)
    sessions = [connect(url) for _ in range(4)]
    for at, session in enumerate(sessions):
        session.execute(f"SELECT count(pg_advisory_lock(key)) FROM generate_series({at * locks}, {at * locks + locks - 1}) key")
    c.move(name, 2)
    time.sleep(5)
    answers = [outcome(it, "SELECT 1") for it in sessions]
    time.sleep(1)
    print(f"{locks} locks each: {answers}; a rival gets {sql(url, f'SELECT count(*) FILTER (WHERE pg_try_advisory_xact_lock(key * {locks})) FROM generate_series(0, 3) key')}")
    return sum(it != "(1,)" for it in answers)


with Host(cores=2, memory=2048) as c:
    assert losers("control", 400) == 0
    lost = losers("shop", 1000)
verdict(lost > 0, f"a planned move ended {lost} of 4 sessions that held advisory locks")
