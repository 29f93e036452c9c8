#!/usr/bin/python3
"""Twenty small tenants write far more log than they declared. Nobody is throttled, and every neighbour's commit then takes seconds.

Promise: overload stays with its tenant.
Cause: `LOG_CREDITS_PER_SECOND_MIN` (admission/src/buckets.rs) grants each tenant 1 MiB/s whatever it declared, and these floors share no budget.
With the word `control`, five such tenants offer the same bytes, and are throttled.
"""
import random, sys, threading
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from cluster import *

HEAVY, DOCUMENT, DOCUMENTS_PER_SECOND, SECONDS, SETTLE = 5 if "control" in sys.argv else 20, 1 << 16, 280, 60, 15
NOISE = os.urandom(8 << 20)


def offer(url, rate, work, times):
    """An open loop on one connection. It notes when each transaction was due, and how long it took from then."""
    due = start
    with connect(url) as session:
        while (due := due + random.expovariate(rate)) < start + SECONDS:
            time.sleep(max(0, due - time.time()))
            try:
                if time.time() > due + 5:
                    raise psycopg.OperationalError("too late to begin")
                work(session), times.append((due - start, time.time() - due))
            except psycopg.OperationalError:
                times.append((due - start, 5))


def store(session):
    at = random.randrange(len(NOISE) - DOCUMENT)
    session.execute("INSERT INTO t VALUES (%s, %b) ON CONFLICT (id) DO UPDATE SET doc = excluded.doc", (random.randrange(400), NOISE[at:at + DOCUMENT]))


def order(session):
    session.execute("INSERT INTO t (id) VALUES (%s) ON CONFLICT (id) DO UPDATE SET doc = 'x'", (random.randrange(200),))


with Cluster("--node-cores", 1, "--disk", "fsync=2ms,iops=500,mib=50") as c:
    heavy, neighbours = [c.create(f"heavy{i}", 14) for i in range(HEAVY)], [c.create(f"shop{i}", 20, "100MB") for i in range(8)]
    for url in heavy + neighbours:
        sql(url, "CREATE TABLE t (id int PRIMARY KEY, doc bytea)")
    start, times = time.time() + 2, []
    loads = [(url, DOCUMENTS_PER_SECOND / HEAVY / 3, store, []) for url in heavy * 3] + [(url, 5, order, times) for url in neighbours * 3]
    threads = [threading.Thread(target=offer, args=load) for load in loads]
    [it.start() for it in threads], [it.join() for it in threads]
late = [taken > .05 for due, taken in times if due > SETTLE]
assert len(late) > 4000
verdict(sum(late) > len(late) / 100, f"{sum(late) / len(late):.1%} of the neighbours' commits took over 50 ms")
