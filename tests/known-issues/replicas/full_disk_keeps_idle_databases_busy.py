#!/usr/bin/python3
"""Another program fills one node's disk, and 100 databases each write one row. The other nodes then stay busy, with no client at all.

Cause: journal/open-faults-of-nodes-and-sessions.md. With the argument `control` nothing is filled.
"""
from concurrent.futures import ThreadPoolExecutor

from _disks import *


def create(number):
    url = c.door(c.create(f"idle{number}", 200, "10MB"), 1)
    must(url, "CREATE TABLE t (v bytea)")
    return url


def busy_percent():
    """Of one core, for the two nodes that have room."""
    ticks = lambda: sum(int(it) for node in (1, 2) for it in Path(f"/proc/{c.pid(node)}/stat").read_text().split()[13:15])
    time.sleep(8)
    before = ticks()
    time.sleep(5)
    return (ticks() - before) * 100 // os.sysconf("SC_CLK_TCK") // 5


with small_disk() as (c, _), ThreadPoolExecutor(6) as pool:
    urls = list(pool.map(create, range(100)))
    before = busy_percent()
    if not CONTROL:
        leave_free(c.disk(0), 4)
    time.sleep(3)
    list(pool.map(lambda url: must(url, f"INSERT INTO t VALUES ('\\x{os.urandom(200000).hex()}')"), urls))
    after = busy_percent()
    verdict(after > 3 * before + 5, f"with no client, two nodes took {before}% of a core before the writes, and {after}% after them")
