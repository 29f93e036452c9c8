#!/usr/bin/python3
"""Another program fills one follower's disk, writes go on, and the other follower is killed. A DELETE then outlasts its statement_timeout.

Cause: journal/open-faults-of-nodes-and-sessions.md. With the argument `control` the disk has room again by then.
"""
from concurrent.futures import ThreadPoolExecutor, wait

from _disks import *

with small_disk() as (c, url), ThreadPoolExecutor(1) as pool:
    with connect(url) as session:
        leave_behind(c, session)
    c.kill(2)
    if CONTROL:
        (c.disk(0) / "other").unlink()
    time.sleep(5)
    delete = pool.submit(ask, make_conninfo(c.door(url, 1), options="-c statement_timeout=1s"), "DELETE FROM t WHERE id = 1")
    has_waited = not wait([delete], 10).done
    c.start(2)
    verdict(has_waited, f"{'only once the node was back' if has_waited else 'within 10 s'}: {delete.result()}")
