#!/usr/bin/python3
"""A plain SELECT of a STABLE function that calls a VOLATILE one that writes gets 0A000. PostgreSQL runs it.

WHEN OTHERS catches that error, so such a function can give another answer, and leave out the write, in silence.
Control: the same function, declared VOLATILE.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _compare import compare

compare("""CREATE TABLE log (id int);
    CREATE FUNCTION note() RETURNS int VOLATILE LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (1); RETURN 1; END';
    CREATE FUNCTION control() RETURNS int VOLATILE LANGUAGE plpgsql AS 'BEGIN RETURN note(); END';
    CREATE FUNCTION plain() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN note(); END';
    CREATE FUNCTION guarded() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN note(); EXCEPTION WHEN OTHERS THEN RETURN -1; END'""",
    "SELECT control()", "SELECT plain()", "SELECT guarded()", "SELECT count(*) FROM log")
