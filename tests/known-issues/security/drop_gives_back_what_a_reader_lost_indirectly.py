#!/usr/bin/python3
"""A drop gives a transaction on an older snapshot back what it had lost by way of a view's owner, an extension, or a policy's function that was made anew.

Cause: sql/src/revocation.rs cannot tell these from a plain drop (journal/bugs/drop-undid-a-revocation.md). Control: each without the drop.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from statements._compare import ask

SCHEMA = """CREATE EXTENSION pgcrypto; CREATE ROLE clerk; CREATE ROLE other; CREATE TABLE pay AS SELECT 100; CREATE TABLE news AS SELECT 1 AS n;
    CREATE VIEW shown AS TABLE pay; ALTER VIEW shown OWNER TO other; GRANT SELECT ON pay TO other; CREATE TABLE guarded AS TABLE pay;
    CREATE FUNCTION helper() RETURNS bool STABLE RETURN true; CREATE FUNCTION allowed() RETURNS bool STABLE LANGUAGE sql AS 'SELECT helper()';
    CREATE POLICY own ON guarded USING (allowed()); ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; GRANT SELECT ON news, shown, guarded TO clerk"""
CASES = [
    ("REVOKE SELECT ON pay FROM other", "DROP VIEW shown", "TABLE shown"),
    ("REVOKE EXECUTE ON FUNCTION digest(text, text) FROM PUBLIC", "DROP EXTENSION pgcrypto", "SELECT digest('a'::text, 'md5')"),
    ("DROP FUNCTION helper; CREATE FUNCTION helper() RETURNS bool STABLE RETURN false", "DROP TABLE guarded", "TABLE guarded"),
]


def answer_after(name, change, query):
    url = c.create(name, tps=10, size="10MB")
    sql(url, SCHEMA)
    with connect(url) as clerk:
        clerk.execute("SET ROLE clerk"), clerk.execute("BEGIN; TABLE news")
        sql(url, f"UPDATE news SET n = 2; {change}")
        return ask(clerk, query)


with Cluster("--nodes", 1) as c:
    given_back = []
    for number, (loss, drop, query) in enumerate(CASES):
        assert answer_after(f"kept{number}", loss, query) == "40001"
        given_back += [drop] * (answer_after(f"dropped{number}", f"{loss}; {drop}", query) != "40001")
verdict(bool(given_back), f"the reader goes on after {given_back}")
