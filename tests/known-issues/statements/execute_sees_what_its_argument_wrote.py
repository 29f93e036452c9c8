#!/usr/bin/python3
"""The statement that EXECUTE runs sees what a function in its arguments wrote. In PostgreSQL it sees the rows as they were before.

Cause: the arguments run as a statement of their own (backend/src/work.rs).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _compare import compare

compare("""CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1);
    CREATE FUNCTION bump() RETURNS int LANGUAGE sql AS 'UPDATE t SET v = v + 100 RETURNING id'""",
    "PREPARE p (int) AS SELECT v FROM t WHERE id = $1", "EXECUTE p (bump())", "TABLE t")
