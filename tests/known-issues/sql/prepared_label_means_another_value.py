#!/usr/bin/python3
"""A label in a prepared statement means whichever value has that name now, so a DELETE takes other rows after RENAME VALUE.

Cause: the statement is bound again from its text once the catalog has changed (`secure`, in sql/src/prepared.rs).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 1) as c, connect(c.create("app")) as session:
    session.execute("CREATE TYPE state AS ENUM ('new', 'paid'); CREATE TABLE t (id int PRIMARY KEY, s state)")
    session.execute("INSERT INTO t VALUES (1, 'new'), (2, 'paid')")
    session.execute("PREPARE sweep AS DELETE FROM t WHERE s = 'new' RETURNING id")
    session.execute("ALTER TYPE state RENAME VALUE 'new' TO 'draft'")
    session.execute("ALTER TYPE state RENAME VALUE 'paid' TO 'new'")
    deleted = session.execute("EXECUTE sweep").fetchall()
    verdict(deleted != [(1,)], f"it deleted {deleted}, where PostgreSQL deletes row 1")
