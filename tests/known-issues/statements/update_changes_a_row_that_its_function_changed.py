#!/usr/bin/python3
"""An UPDATE goes on to change a row that its own volatile function or BEFORE trigger has changed. PostgreSQL refuses with 27000.

At row 1, the function changes a column of row 2 that the UPDATE does not use, and the trigger writes row 2 as it was.
Cause: `refuse_if_changed` (sql/src/write/writer.rs) compares only the values of the columns that the statement has locked.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _compare import compare

compare("""CREATE TABLE t (id int PRIMARY KEY, v int, w int); INSERT INTO t VALUES (1, 0), (2, 0);
    CREATE FUNCTION one(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN UPDATE t SET w = 100 WHERE id = $1 + 1; RETURN 1; END';
    CREATE TABLE u (id int PRIMARY KEY, v int, w int); INSERT INTO u VALUES (1, 0), (2, 0);
    CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE u SET w = w WHERE id = new.id + 1; RETURN new; END';
    CREATE TRIGGER touch BEFORE UPDATE OF v ON u FOR EACH ROW EXECUTE FUNCTION touch()""",
    "UPDATE t SET v = v + one(id)", "TABLE t ORDER BY id", "UPDATE u SET v = v + 1", "TABLE u ORDER BY id")
