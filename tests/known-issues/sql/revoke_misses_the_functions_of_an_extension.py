#!/usr/bin/python3
"""After REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA, any role can still call the functions of an extension in that schema.

Cause: those functions are no entries of the catalog, and have no privileges (`all_in_schema`, in sql/src/ddl/grant.rs).
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 1) as c, connect(c.create("app")) as session:
    session.execute("CREATE EXTENSION pg_trgm; CREATE ROLE guest; GRANT guest TO CURRENT_USER")
    session.execute("REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC")
    session.execute("SET ROLE guest")
    try:
        session.execute("SELECT similarity('a', 'a')")
    except psycopg.errors.InsufficientPrivilege:
        verdict(False, "the call was refused")
    verdict(True, "a role without the privilege called similarity")
