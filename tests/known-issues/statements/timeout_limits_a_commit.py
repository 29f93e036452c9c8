#!/usr/bin/python3
"""`statement_timeout` also limits the deferred checks and triggers of a COMMIT, which then gets 57014 and rolls back.

Cause: PostgreSQL stops the timer before it commits, and Rookery does not (gateway/src/statements/block.rs).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _compare import compare

compare("""CREATE TABLE t (id int);
    CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(3); RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON t DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()""",
    "SET statement_timeout = '2s'", "BEGIN", "INSERT INTO t VALUES (1)", "COMMIT", "TABLE t")
