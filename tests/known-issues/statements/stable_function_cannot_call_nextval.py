#!/usr/bin/python3
"""A plain SELECT of a STABLE function that calls `nextval` gets 25006. PostgreSQL runs it.

Control: the same function, declared VOLATILE.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _compare import compare

compare("""CREATE SEQUENCE s;
    CREATE FUNCTION control() RETURNS bigint VOLATILE LANGUAGE plpgsql AS $$BEGIN RETURN nextval('s'); END$$;
    CREATE FUNCTION next_id() RETURNS bigint STABLE LANGUAGE plpgsql AS $$BEGIN RETURN nextval('s'); END$$""",
    "SELECT control()", "SELECT next_id()")
