#!/usr/bin/python3
"""The first write to a table builds a unique index that is in doubt again, in the settings of its own session.

One that 0.2.0 verified is in doubt only if a function of its database may name a zone, as here, or has a polymorphic default.
If the index calls a function that is declared IMMUTABLE, and yet reads the time zone or another setting, all its
entries are then those of that session, and it counts as verified. Nothing records the settings that filled it.
The cause is `rebuild_stale` in crates/query/sql/src/ddl/index.rs.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster() as c:
    url = c.restore_pinned("vouched")
    with connect(url) as other:
        other.execute("""SET "as.if" = 'Asia/Tokyo'""")
        other.execute("UPDATE birth SET id = 2 WHERE false")
    found = sql(url, "SELECT id FROM birth WHERE oslo(at) = '1960-07-01 14:00'")
    verdict(found != [(1,)], f"after another session's update of no row, a lookup of row 1 gives {found}")
