#!/usr/bin/python3
"""A DELETE does without a unique index that is in doubt, and its trigger then cannot have that built.

The cause is `rebuild_stale` in crates/query/sql/src/prepared.rs.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster() as c, connect(c.restore_pinned("vouched")) as session:
    # The transaction keeps the verification from ending.
    session.execute("""BEGIN;
        CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO birth VALUES (-OLD.id, NULL); RETURN OLD; END';
        CREATE TRIGGER keep AFTER DELETE ON birth FOR EACH ROW EXECUTE FUNCTION keep()""")
    try:
        session.execute("DELETE FROM birth WHERE id = 1")
    except psycopg.errors.ObjectInUse as error:
        verdict(True, f"the DELETE gets 55006: {error.diag.message_primary}")
    verdict(False, "the row is deleted")
