#!/usr/bin/python3
"""One upload that a bucket takes and never answers holds its backup for nine minutes, and nothing shows that it waits.

The bucket answers all else at once, and would take the same file again. An upload of over 128 KiB goes through a client that has no
timeout but 40 s and a second for each 16 KiB: 552 s for a backup's file, and 17 minutes for one of the archive. The kernel's timeout
does not apply, since all that was sent has been acknowledged. A stall is noted only after a first error.

Promises (docs/backups.md, Limits): "A request to a bucket fails after 30 s in which nothing got through", and "A backup that waits for
its place shows in `rookery fleet backups` after 5 s". 0.2.0 tried again after 30 s.
Cause: server/node/src/backups/store.rs:84, and services/backup/src/stalls.rs:43. With `control`, the manifest is the file that is not answered.
"""
import sys, threading
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _bucket import Bucket
from _disks import *

bucket, attempts, over = Bucket(PORT + 150), [], threading.Event()


def ignore_the_first(method, key):
    if method == "PUT" and key.endswith("/manifest" if CONTROL else "/000001.rows"):
        attempts.append(time.time())
        if len(attempts) == 1:
            over.wait(600)


with Lab(*SMALL) as c:
    fill(c.create("shop"), 26)
    c("fleet", "backups", "--to", "s3://bucket/place", "--every", "never")
    bucket.hook = ignore_the_first
    threading.Thread(target=lambda: c("db", "backup", "shop", check=False, timeout=110), daemon=True).start()
    assert until(lambda: attempts, 30)
    is_retried = until(lambda: len(attempts) > 1, 100)
    failing = c.json("fleet", "backups")["failing"]
    over.set()
    verdict(not is_retried, f"the upload was {'' if is_retried else 'not '}tried again after {time.time() - attempts[0]:.0f} s of silence; failing: {failing}")
