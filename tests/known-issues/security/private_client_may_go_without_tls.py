#!/usr/bin/python3
"""With no options, a client on a private address that does not ask for TLS gets its rows in the clear. node-postgres is such a one.

Promise (docs/security.md): with no options, a tap on any link sees no row.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 1) as c:
    url = c.create("app", tps=100)
    try:
        rows = sql(make_conninfo(url, sslmode="disable", channel_binding="disable"), "SELECT 'secret'")
    except psycopg.OperationalError as refusal:
        verdict(False, str(refusal))
verdict(True, f"a link without TLS carried {rows}")
