#!/usr/bin/python3
"""A database is created and loaded at once. Its first backup is listed as sound, but no moment after it can be restored, until another follows some six seconds later.
The refusal says that the moment "is before its oldest backup", which it is not.

Promise: "A database can be restored to any moment since its oldest backup" (docs/going-back.md).
Cause: not traced beyond this: that backup has no `log_start` (services/backup/src/archive/resolved.rs:240), so only the search for gaps mends it.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _recovery import *
from _moments import *


def first_moment(name, load_waits):
    """What a restore gives of a moment two seconds after the first backup."""
    url = c.create(name)
    load_waits and (await_backup(c, name), time.sleep(1))
    sql(url, f"{TABLE}; CREATE TABLE large (g int, pad text)"), sql(url, HUNDRED)
    with connect(url) as load:
        load.execute("BEGIN; INSERT INTO large SELECT g, repeat(md5(g::text), 10) FROM generate_series(1, 100000) g")
        await_backup(c, name), time.sleep(2)
        then = moment()
        load.execute("COMMIT")
    time.sleep(10)
    return restored(c, name, then, COUNT)


with Cluster("--nodes", 1, *SMALL) as c:
    directory_place(c)
    assert first_moment("control", True) == [(100,)]
    answer = next((it for it in (first_moment(f"shop{attempt}", False) for attempt in range(5)) if refused(it)), None)
verdict(answer is not None, f"a moment after the first backup: {answer or 'it is restored'}")
