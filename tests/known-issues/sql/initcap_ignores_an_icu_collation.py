#!/usr/bin/python3
"""Under an ICU collation, `initcap` finds words as it does without one.

Cause: only `lower` and `upper` are given the locale (sql/src/bind/call.rs).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 1) as c, connect(c.create("app")) as session:
    [(name,)] = session.execute("""SELECT initcap('o''neil' COLLATE "en-x-icu")""").fetchall()
    verdict(name != "O'neil", f"it gives {name}, where PostgreSQL gives O'neil")
