#!/usr/bin/python3
"""A database whose rows float is never split further while a job keeps reloading one of its tables, and the split is never called off.

One table is placed by a column that is not in its key, as a split by workload places most. A job empties it with DELETE and fills it again. Each such
commit makes the builder throw away all that it has copied, and the split begins again, as long as the copy of the other tables takes longer than the job's period.
`db split --wait` never returns, `db move` is refused meanwhile, and the database is copied over and over. The limit is 64 MiB for one commit's deleted keys, at 64 bytes
and the key for each row and each index entry: so about 300,000 rows with three indexes, or an UPDATE that gives so many another family. Long keys only make this quick.
With `control` the table has a sixth fewer rows, and the split ends or is called off.

Promise (docs/operating.md): "A split that cannot end is called off too, with the reason". It names only a failure of the builder's node as starting one again.
MOVE-8 (transactions/coordinator/src/repartition/relayout.rs): "Every way of getting no nearer the end is a stall".

Cause: beyond DELETIONS_BYTES_MAX the replay fails with `Interrupted` (transactions/coordinator/src/repartition/replay.rs:22, 63-67). The home then only begins
again (relayout.rs, `poll`): that counts as no stall, so it neither slows the writers nor ever becomes an obstacle.
"""
import threading

import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _large import *

ROWS = 8000 if CONTROL else 9600
LAYOUT = {"tables": {"page": {"by": {"columns": ["site"]}}}}


def reload(url, stop, reloads):
    while not stop.is_set():
        ask(url, "DELETE FROM page")
        reloads.append(ask(url, f"INSERT INTO page SELECT repeat(md5(g::text), 236), g % 16 FROM generate_series(1, {ROWS}) g"))


with Lab("--nodes", 3, "--node-cores", 2, "--node-memory", "2GiB") as c:
    url, layout = c.create("app", size="3GB"), c.scratch / "layout.json"
    must(url, "CREATE TABLE page (address text PRIMARY KEY, site int)")
    layout.write_text(json.dumps(LAYOUT))
    c("db", "split", "app", "--partitions", 2, "--layout", layout, "--wait")
    load(url, 700)
    stop, reloads = threading.Event(), []
    job = threading.Thread(target=reload, args=(url, stop, reloads))
    job.start()
    try:
        said = c("db", "split", "app", "--partitions", 3, "--layout", layout, "--wait", check=False, timeout=110)
    finally:
        stop.set(), job.join()
    starts = sum(len(lines(c, index, "a move begins")) for index in range(3)) - 1
    is_endless = said.startswith("[exit 124")
    assert starts > 3 or not is_endless, "it is only slow"
verdict(is_endless, f"beside {len(reloads)} reloads the split began {starts} times: {'after 110 s it has not ended' if is_endless else said[:200]}")
