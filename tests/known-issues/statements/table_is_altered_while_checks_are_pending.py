#!/usr/bin/python3
"""ALTER TABLE and TRUNCATE succeed on a table whose pending deferred foreign-key checks are known to pass.

PostgreSQL refuses both with 55006 ("it has pending trigger events"). So does Rookery if a check would fail.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _compare import compare

compare("""CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1);
    CREATE TABLE child (parent int REFERENCES parent DEFERRABLE INITIALLY DEFERRED)""",
    "BEGIN", "INSERT INTO child VALUES (1)", "ALTER TABLE child ADD note text", "COMMIT", "SELECT parent FROM child",
    "BEGIN", "INSERT INTO child VALUES (1)", "TRUNCATE child", "COMMIT", "SELECT parent FROM child")
