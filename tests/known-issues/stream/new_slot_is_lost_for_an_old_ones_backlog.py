#!/usr/bin/python3
"""A new slot that has 2 MB of its 25 behind it is lost, because another slot had fallen behind before it was made, even though that one was dropped.

So whoever replaces a stuck consumer, and is still copying the tables for the new slot, loses that too. Until then `safe_wal_size` says that nearly all
the room is left. The backlog of the dropped slot also goes on counting towards the database's size.

Promise: "The backlog may take half of the database's size. Beyond that the slowest slot is lost", "`safe_wal_size` is the room that is left", and a change
counts "until every slot has confirmed it" (docs/change-stream.md).
Cause: a slot starts with a checkpoint whose `after` is empty (services/backend/src/stream/slots.rs:185). `trimmable` (upkeep.rs:191) then trims nothing,
not even what came before the slot, until its consumer has streamed and confirmed. `tend` finds the backlog still too large, and gives up the next slot.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _stream import *


def outcome(name, has_old_slot):
    url = megabyte_table(c, name, "50MB")
    if has_old_slot:
        make_slot(url, "old")
    for _ in range(22):
        churn(url)
    make_slot(url, "new")
    if has_old_slot:
        sql(url, "SELECT pg_drop_replication_slot('old')")
    time.sleep(3)
    room = slots(url)["new"][1]
    for _ in range(5):
        churn(url), time.sleep(1.2)
    return room, slots(url)["new"][0]


with Cluster("--nodes", 1) as c:
    assert outcome("control", False)[1] == "reserved", "the control failed"
    room, status = outcome("shop", True)
verdict(status == "lost", f"the only slot had room for {room} bytes, and after 5 MB of changes it is {status}")
