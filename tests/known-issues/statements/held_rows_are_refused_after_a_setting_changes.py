#!/usr/bin/python3
"""A FETCH from a held cursor gets 0A000 after a setting has changed that does not bear on its rows.

Cause: `Restyling::cell` (gateway/src/statements/held.rs) parses every cell again if any setting differs, and cannot read every zone's abbreviation.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster() as c, connect(c.create("shop")) as session:
    session.execute("SET datestyle = 'SQL, DMY'; SET timezone = 'Asia/Kolkata'")
    session.execute("DECLARE c CURSOR WITH HOLD FOR SELECT timestamptz '2020-03-04 05:06:07+00'")
    session.execute("SET extra_float_digits = 0")
    try:
        session.execute("FETCH c")
        error = None
    except psycopg.errors.FeatureNotSupported as it:
        error = it
verdict(bool(error), f"the FETCH failed with: {error}")
