#!/usr/bin/python3
"""A cascade deletes a row that the BEFORE trigger of an earlier child has updated. PostgreSQL gives 27000.

Cause: `follow`, in sql/src/write/link.rs, reads each child afresh, and refuses only one that has got another parent.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _compare import ask

SCHEMA = """CREATE TABLE list (id int PRIMARY KEY); CREATE TABLE item (place int, list int REFERENCES list ON DELETE CASCADE, id int PRIMARY KEY);
    INSERT INTO list VALUES (1); INSERT INTO item VALUES (1, 1, 1), (2, 1, 2);
    CREATE FUNCTION shift() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE item SET place = place - 1 WHERE place > old.place; RETURN old; END $$;
    CREATE TRIGGER shift BEFORE DELETE ON item FOR EACH ROW EXECUTE FUNCTION shift()"""


def outcome(url):
    with connect(url) as client:
        client.execute(SCHEMA)
        return ask(client, "DELETE FROM list")


with Cluster("--nodes", 1) as c, postgres() as reference:
    assert outcome(reference) == "27000"
    answer = outcome(c.create("app", tps=100))
verdict(answer != "27000", f"the delete is answered {answer}")
