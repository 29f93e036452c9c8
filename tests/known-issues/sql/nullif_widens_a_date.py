#!/usr/bin/python3
"""NULLIF of a date and a timestamp is a timestamp, where PostgreSQL's is a date.

Cause: PostgreSQL compares the two as they are, and Rookery converts the date first. A plain correction would change the type of stored views and index keys.
Control: with two dates, both agree.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

QUERY = "SELECT nullif(date '2020-01-02', {} '2020-01-01')::text"

with Cluster("--nodes", 1) as c, postgres() as reference:
    url = c.create("app", tps=100)
    assert sql(url, QUERY.format("date")) == sql(reference, QUERY.format("date"))
    ours, theirs = (sql(it, QUERY.format("timestamp")) for it in (url, reference))
verdict(ours != theirs, f"{ours}, and PostgreSQL gives {theirs}")
