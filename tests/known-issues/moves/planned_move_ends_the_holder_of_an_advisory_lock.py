#!/usr/bin/python3
"""An operator's split or merge ends the sessions that hold advisory locks, with 57P01.

In a planned move a request should only be delayed, or refused with an error that can be retried.

Cause: a session's lock is an idle transaction in its leader's memory (backend/src/advisory.rs), and no change
of layout carries it. journal/what-a-session-owns.md has what that would take.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster() as c:
    c("fleet", "autopilot", "off")
    url, state = c.create("app"), None
    with connect(url) as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        c.split("app", 2)
        try:
            holder.execute("SELECT")
        except psycopg.Error as error:
            state = error.sqlstate or "a closed connection"
        [(is_free,)] = sql(url, "SELECT pg_try_advisory_lock(1)")
verdict(state is not None or is_free, f"after a split the holder got {state or 'no error'}, and its lock was {'free' if is_free else 'held'}")
