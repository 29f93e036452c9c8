#!/usr/bin/python3
"""A row variable takes a new column for the dropped one whose name and type it has.

Cause: a row value has its fields' names and types, and not their ids (query/sql/src/system/outdated_rows.rs).
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _cases import compare

compare(r"""
-- case: last_column_is_added_again
CREATE TABLE t (a int, b int);
INSERT INTO t VALUES (1, 2);
DO $$ DECLARE r t; BEGIN SELECT * INTO r FROM t; ALTER TABLE t DROP b; ALTER TABLE t ADD b int; INSERT INTO t VALUES (r.*); END $$;
TABLE t;

-- case: control_another_name
CREATE TABLE t (a int, b int, c int);
INSERT INTO t VALUES (1, 2, 3);
DO $$ DECLARE r t; BEGIN SELECT * INTO r FROM t; ALTER TABLE t DROP b; ALTER TABLE t ADD d int; INSERT INTO t VALUES (r.*); END $$;
TABLE t;
""")
