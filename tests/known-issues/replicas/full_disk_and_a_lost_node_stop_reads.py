#!/usr/bin/python3
"""Another program fills one node's disk, writes go on, and the leader is then killed. The database answers no read.

Cause: the replica there has fallen behind, and has no room to catch up (multiraft/src/host/shortage.rs). No new leader can serve without it.
"""
from _disks import *

with small_disk() as (c, url), connect(url) as session:
    leave_behind(c, session)
    c.kill(1)
    time.sleep(5)
    session.execute("SET statement_timeout = '15s'")
    try:
        verdict(False, str(session.execute("SELECT count(*) FROM t").fetchall()))
    except psycopg.OperationalError as error:
        verdict(True, f"{error.sqlstate}: {error}")
