#!/usr/bin/python3
"""`pg_dump --jobs` fails with "invalid snapshot identifier" if a split or merge hands over between its start and that of its workers.

That span is all of its reading of the schema. The error is not 40001, and only its hint tells of this limit.

Promises: Q4 (a dump under load, also with --jobs), I5 and B11 (a migration refuses only with a retryable error).
Cause: `import_view` (transactions/transaction/src/reading/exported.rs:47) takes an exported view only under the same layout version.
Control: as many dumps without --jobs, under the same splits.
"""
import threading
from _archive import *

with Cluster(*SMALL) as c:
    url, done, failures = c.create("shop"), threading.Event(), {1: [], 4: []}
    sql(url, TABLE), sql(url, HUNDRED)

    def dump():
        for number, jobs in enumerate([1, 4] * 40):
            run = subprocess.run(["pg_dump", "-Fd", "-j", str(jobs), "-f", c.scratch / f"d{number}", "-d", url], capture_output=True, text=True)
            failures[jobs] += run.stderr.splitlines()[:1] if run.returncode else []
        done.set()

    threading.Thread(target=dump).start()
    while not done.is_set():
        c.split("shop", 2), c.split("shop", 1)
assert not failures[1], failures[1]
verdict(bool(failures[4]), f"{len(failures[4])} of 40 parallel dumps failed: {failures[4][:1]}")
