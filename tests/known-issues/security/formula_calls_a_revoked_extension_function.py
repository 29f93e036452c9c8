#!/usr/bin/python3
"""A check, a domain, an index or a generated column calls an extension's function for a role that has no EXECUTE on it. PostgreSQL gives 42501.

Cause: only the binder of a statement asks for that (`require_executable`, in sql/src/bind/access.rs). Control: a call in a query.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from statements._compare import ask

USES = ["INSERT INTO checked VALUES ('a')", "CREATE INDEX ON mine (digest(t, 'md5'))", "ALTER TABLE mine ADD h bytea GENERATED ALWAYS AS (digest(t, 'md5')) STORED"]

with Cluster("--nodes", 1) as c, connect(c.create("app", tps=100)) as client:
    client.execute("""CREATE EXTENSION pgcrypto; CREATE ROLE clerk; CREATE TABLE checked (t text CHECK (digest(t, 'md5') IS NOT NULL));
        GRANT ALL ON checked TO clerk; GRANT ALL ON SCHEMA public TO clerk; REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC""")
    client.execute("SET ROLE clerk"), client.execute("CREATE TABLE mine AS SELECT 'a'::text AS t")
    assert ask(client, "SELECT digest(t, 'md5') FROM mine") == "42501"
    allowed = [it for it in USES if ask(client, it) != "42501"]
verdict(bool(allowed), f"not refused: {allowed}")
