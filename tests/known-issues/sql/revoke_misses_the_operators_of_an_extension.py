#!/usr/bin/python3
"""After REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA, any role can still use the operators of an extension in that schema.

Cause: no function with privileges stands behind them (sql/src/system/extension_function.rs).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 1) as c, connect(c.create("app")) as session:
    session.execute("CREATE EXTENSION pg_trgm; CREATE ROLE guest; REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC")
    session.execute("SET ROLE guest")
    try:
        session.execute("SELECT 'a'::text <-> 'b'")
    except psycopg.errors.InsufficientPrivilege:
        verdict(False, "the operator was refused")
    verdict(True, "a role without the privilege used <->")
