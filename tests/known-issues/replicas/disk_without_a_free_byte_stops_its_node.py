#!/usr/bin/python3
"""Another program takes the last byte of a node's disk. That node stops, while the others go on.

Cause: journal/open-faults-of-nodes-and-sessions.md. With the argument `control` 4 MB are left.
"""
from _disks import *

with small_disk() as (c, url):
    must(url, "CREATE TABLE t (v text)")
    for rows in range(1, 21):
        leave_free(c.disk(0), 4 if CONTROL else 0)
        must(url, "INSERT INTO t SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 10000)")
        time.sleep(0.5)
        if has_stopped := not c.node(0)["pid"]:
            break
    (c.disk(0) / "other").unlink()
    if has_stopped:
        c.start(0)
    assert c.all_up() and must(url, "SELECT count(*) FROM t") == [rows]
    verdict(has_stopped, f"the node {'stopped' if has_stopped else 'ran on'} in {rows} writes, and was up once it had room")
