#!/usr/bin/python3
"""A consumer that has frozen while changes come keeps its slot without a bound, so the one that replaces it gets 55006 until the slot is lost.

PostgreSQL ends it after `wal_sender_timeout`, a minute. So does Rookery if nothing is written meanwhile, which is the control.

Promise: "Rookery speaks PostgreSQL's logical replication" (docs/change-stream.md). A consumer that leaves its requests unanswered "is taken for dead" (sending.rs:22).
Cause: `converse_with` (server/gateway/src/replication/sending.rs:129) waits in `flush` with no deadline once the socket is full, and only counts the
unanswered requests that it has sent. The lease is renewed by a task of its own (services/backend/src/stream/lease.rs:149), so the holder is never silent.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _stream import *


def can_take(url):
    try:
        with Consumer(url) as consumer:
            return bool(consumer.start("s"))
    except Refused as refusal:
        assert refusal.state == "55006"
        return False


with Cluster("--nodes", 1) as c:
    control, url = megabyte_table(c, "control", "1GB"), megabyte_table(c, "shop", "1GB")
    make_slot(control, "s"), make_slot(url, "s")
    with Consumer(control).start("s"), Consumer(url).start("s"):  # Neither reads or answers.
        for _ in range(40):
            churn(url)
        began = time.time()
        assert wait_for(lambda: can_take(control), 100), "the control failed"
        is_free = wait_for(lambda: can_take(url), began + 130 - time.time())
verdict(not is_free, f"after {time.time() - began:.0f} s of silence the slot is {'free' if is_free else 'still held'}")
