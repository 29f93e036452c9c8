#!/usr/bin/python3
"""While a large transaction is open, a slot whose consumer confirms everything is lost. Until that moment it shows no lag, and all its room.

Promise: "`safe_wal_size` is the room that is left", a change counts "until every slot has confirmed it", and
"`pg_current_wal_lsn() - confirmed_flush_lsn` is a slot's lag" (docs/change-stream.md). In PostgreSQL an open transaction holds `restart_lsn` back, and `safe_wal_size` falls.
Cause: a slot is lost by the bytes that are kept (services/backend/src/stream/upkeep.rs:134), and `safe_wal_size` is computed from positions (slots.rs:283).
A checkpoint keeps every entry since an open run's first (follower.rs:149), so confirmed commits are not trimmed, while its position goes on.
Runs that were rolled back, and each entry's key, are kept and not counted in the same way.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _stream import *


def outcome(name, is_open):
    url = megabyte_table(c, name, "100MB")
    sql(url, "CREATE TABLE loaded (id int PRIMARY KEY, v text)")
    make_slot(url, "s")
    with connect(url) as loader, Consumer(url) as consumer:
        consumer.start("s")
        loader.execute("BEGIN")
        loader.execute("INSERT INTO loaded SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 12000) n")
        is_open or loader.execute("COMMIT")
        room = None
        for _ in range(60):
            churn(url), loader.execute("SELECT 1")
            with contextlib.suppress(Refused, psycopg.OperationalError):
                consumer.until(present(url))
                consumer.confirm(consumer.position)
            time.sleep(0.15)
            status, left = slots(url)["s"]
            if status == "lost":
                break
            room = left
    return status, room


with Cluster("--nodes", 1) as c:
    assert outcome("control", False)[0] == "reserved", "the control failed"
    status, room = outcome("shop", True)
verdict(status == "lost" and room > 15e6, f"the slot is {status}, and one megabyte earlier safe_wal_size was {room} of 50000000")
