#!/usr/bin/python3
"""A node comes back with an empty disk of 200 MB, for a database of 120 MB. Its snapshot starts over again and again, and it is never `up`.

Cause: journal/open-faults-of-nodes-and-sessions.md. With the argument `control` the database has 40 MB.
"""
from _disks import *

with small_disk() as (c, url):
    c.kill(0)
    for file in c.disk(0).iterdir():
        shutil.rmtree(file) if file.is_dir() else file.unlink()
    time.sleep(2)
    fill(url, 40 if CONTROL else 120)
    c.start(0)
    is_up = c.all_up(30)
    verdict(not is_up, f"after up to 30 s, with {shutil.disk_usage(c.disk(0)).free >> 20} MB free, it waits for: {c.node(0).get('waiting_for')}")
