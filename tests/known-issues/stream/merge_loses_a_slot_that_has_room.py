#!/usr/bin/python3
"""A merge, or a split into other partitions, loses a slot that is behind, though a third of its room is left and hardly anything is written.

The autopilot orders such changes by itself, so a consumer that is away for a while must copy all its tables again.

Promise: "A slot is as safe as rows are. It outlives failovers, splits and moves", and "`safe_wal_size` is the room that is left" (docs/change-stream.md).
Cause: before the handover the home copies the backlogs of the partitions that leave (transactions/coordinator/src/repartition/relayout.rs:629).
`gather_ends` (coordinator/src/backlog.rs:143) adds up the copies and their originals, and `tend` (services/backend/src/stream/upkeep.rs:134) holds that against the limit.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _stream import *


def outcome(name, merges):
    url = megabyte_table(c, name, "300MB")
    sql(url, "CREATE TABLE pulse (n int)")
    c.split(name, 6)
    make_slot(url, "s")
    with connect(url) as session:
        for row in range(1, 521):
            session.execute(f"UPDATE t SET v = repeat(md5('{row}'), 6000) WHERE id = {row % 60 + 1}")
        room = slots(url)["s"][1]
        assert room > 45e6
        (merge := threading.Thread(target=lambda: c.split(name, 1) if merges else time.sleep(5))).start()
        while merge.is_alive():
            session.execute("INSERT INTO pulse VALUES (1)"), time.sleep(0.05)
    status = slots(url)["s"][0]
    c("db", "drop", name, "--purge")
    return room, status


with Cluster("--nodes", 3, "--disk", "fsync=20ms") as c:
    c("fleet", "autopilot", "off")
    assert outcome("control", False)[1] == "reserved", "the control failed"
    for attempt in range(3):
        room, status = outcome(f"shop_{attempt}", True)
        if status == "lost":
            break
verdict(status == "lost", f"the slot had room for {room} of 150000000 bytes, and after merge {attempt + 1} it is {status}")
