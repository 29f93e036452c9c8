#!/usr/bin/python3
"""A trigger passes the field of a `record` to a function that Rookery lacks. The import lists no fault, and each insert then gets 0A000.

Promise (docs/importing.md): "If anything would not work, it lists all of that".
Cause: a record has no fields until it is assigned, so binding that call stops before the function is looked up (query/sql/src/ddl/body.rs).
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _recovery import *

SCHEMA = """CREATE TABLE a (id int PRIMARY KEY, x text);
    CREATE FUNCTION parse() RETURNS trigger LANGUAGE plpgsql
        AS $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM a LOOP PERFORM to_number(r.x, '99'); END LOOP; RETURN NULL; END $$;
    CREATE TRIGGER parse AFTER INSERT ON a FOR EACH ROW EXECUTE FUNCTION parse()"""

with Source() as pg, Cluster(*SMALL) as c:
    run = pg.start_import(c, "shop", pg.create("shop", SCHEMA), "--finish")
    seen = outcome(run.new_url(), "INSERT INTO a VALUES (1, '12')") if run.code() == 0 else "a refusal"
verdict(seen.startswith("0A000"), f"the insert gets {seen}")
