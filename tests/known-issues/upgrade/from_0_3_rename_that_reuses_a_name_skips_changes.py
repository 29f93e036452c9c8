#!/usr/bin/python3
"""stream/renamed_publication_skips_changes_in_silence still shows for changes that 0.3.0 recorded, if the former name is given again.

After `fleet upgrade`, `orders` is renamed to `warehouse`, and a new `orders` is made for another table. The consumer of `warehouse` silently lacks its backlog.
The control makes no new `orders`, and gets 42704.

Promise (docs/change-stream.md): "A publication that was renamed gives what was recorded under its former name too".
Cause: services/backend/src/stream/pgoutput.rs `check_none_is_renamed` only asks whether some publication has the name now; query/sql/src/ddl/publication.rs allows the
rename from format 15 on, though the backlog may have changes without ids.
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
        sql(url, "CREATE TABLE o (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY); CREATE PUBLICATION orders FOR TABLE o")
        make_slot(url, "s"), sql(url, "INSERT INTO o VALUES (1)")
    c.upgrade()
    [(sql(url, "ALTER PUBLICATION orders RENAME TO warehouse"), sql(url, "INSERT INTO o VALUES (2)")) for url in urls]
    sql(shop, "CREATE PUBLICATION orders FOR TABLE u")
    assert hear(control) in ("42704", [1, 2]), "the control fails"
    seen = hear(shop)
verdict(seen == [2], f"of the rows 1 and 2 the consumer gets {seen}")
