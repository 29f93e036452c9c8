#!/usr/bin/python3
"""After `db import --finish` by a role that is no superuser, the source still takes DDL and `nextval` in a transaction that begins `READ WRITE`.

The control writes a row of an imported table, and gets 25006.

Cause: only a superuser may create an event trigger, and a sequence fires no trigger (server/cli/src/import/guards.rs, journal/importing.md).
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib")]
from _postgres import *


def commits(statement):
    try:
        return bool(sql(source, f"BEGIN READ WRITE; {statement}; COMMIT"))
    except psycopg.errors.ReadOnlySqlTransaction:
        return False


with Source() as pg, Cluster("--nodes", 1, "--node-cores", 2, "--node-memory", "1GiB") as c:
    source = pg.create("shop", "CREATE TABLE orders (id serial PRIMARY KEY)")
    assert pg.start_import(c, "shop", source, "--finish").code() == 0
    assert not commits("INSERT INTO orders DEFAULT VALUES"), "the control"
    taken = [it for it in ("CREATE TABLE later AS SELECT 1", "SELECT nextval('orders_id_seq')") if commits(it)]
verdict(taken, f"the source then confirmed {taken}")
