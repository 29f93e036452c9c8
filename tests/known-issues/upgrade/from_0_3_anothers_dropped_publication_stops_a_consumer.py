#!/usr/bin/python3
"""On 0.3.0 a consumer of `orders` is behind, and an unrelated publication of another table is dropped. After `fleet upgrade` that consumer gets 42704
for a publication that it never named, at every attempt, until somebody creates one of that name (or its backlog loses the slot). Before the upgrade it reads on.

Promise (docs/change-stream.md): a slot gives every transaction; a subscriber goes on through an upgrade.
Cause: services/backend/src/stream/pgoutput.rs `check_none_is_renamed` cannot tell a drop from a rename.
"""
import os, sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib")]
from _stream import *
from _recovery import SMALL

os.environ["PREVIOUS_ROOKERY_BIN"] = os.environ["ROOKERY_0_3_BIN"]
from _releases import Released


def hear(url):
    try:
        with Consumer(url) as consumer:
            return len(consumer.start("s", "orders").until(present(url)))
    except Refused as error:
        return str(error).splitlines()[0]


with Released(*SMALL) as c:
    url = c.create("shop", 100, "100MB")
    sql(url, "CREATE TABLE o (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY); CREATE PUBLICATION orders FOR TABLE o; CREATE PUBLICATION trial FOR TABLE u")
    make_slot(url, "s")
    for statement in ("INSERT INTO u VALUES (1)", "INSERT INTO o VALUES (1)", "DROP PUBLICATION trial", "INSERT INTO o VALUES (2)"):
        sql(url, statement)
    assert hear(url) == 2, "the control fails"
    c.upgrade()
    seen = [hear(url), hear(url)]
verdict(seen != [2, 2], f"after the upgrade the consumer gets {seen}")
