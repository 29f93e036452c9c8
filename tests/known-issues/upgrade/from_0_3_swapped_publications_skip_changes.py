#!/usr/bin/python3
"""On 0.3.0, `orders` is renamed to `warehouse`, and an older publication to `orders`. After `fleet upgrade` the consumer of `warehouse` silently lacks its backlog, as it did before.
The control leaves the older one alone, and gets 42704.

Promise (docs/change-stream.md): "A publication that was renamed gives what was recorded under its former name too".
Cause: 0.3.0 recorded no rename, and moving the table from one publication to another leaves the same (services/backend/src/stream/former_names.rs, NAME-2).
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
            return [int(it[0][3]["id"]) for it in consumer.start("s", "warehouse").until(present(url))]
    except Refused as error:
        return error.state


with Released(*SMALL) as c:
    control, shop = urls = [c.create(name, 100, "100MB") for name in ("control", "shop")]
    for url in urls:
        sql(url, "CREATE TABLE o (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY); CREATE PUBLICATION older FOR TABLE u; CREATE PUBLICATION orders FOR TABLE o")
        make_slot(url, "s")
        for statement in ("INSERT INTO o VALUES (1)", "ALTER PUBLICATION orders RENAME TO warehouse", "INSERT INTO o VALUES (2)"):
            sql(url, statement)
    sql(shop, "ALTER PUBLICATION older RENAME TO orders")
    c.upgrade()
    assert hear(control) in ("42704", [1, 2]), "the control fails"
    seen = hear(shop)
verdict(seen == [2], f"of the rows 1 and 2 the consumer gets {seen}")
