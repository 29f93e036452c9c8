#!/usr/bin/python3
"""With one bad bit in the body of a log file, or in the rows of the last backup, even `fleet restore --partial` cannot bring that database back at its URL, and no last moment is named.

The error advises --partial, which fails in the same way. For `chunk`, the earlier backup and the whole archive are sound, so nothing need be lost.
Promise: docs/going-back.md (a database whose archive is damaged is listed with the last moment that can be had; --partial restores each such one to that moment, at its URL).
Cause: `Moment::LastWhole` is planned from heads and manifests alone (services/control/src/calls/fleet_restore.rs:154, backup/src/archive/plan.rs `replay_to`, `choose`).
Damage that shows during the replay is remembered nowhere, so each attempt makes the same plan.
Control: the database whose file is lost altogether comes back with --partial.
"""
from _archive import *

with Cluster(*SMALL) as c:
    place, urls = directory_place(c), {}
    for name in "control", "body", "chunk":
        urls[name] = c.create(name, tps=100)
        sql(urls[name], TABLE), await_backup(c, name), sql(urls[name], HUNDRED)
    time.sleep(14)
    incoming, victims = lambda: set(place.glob("archive.*/incoming/*.log")), {}
    for name in "control", "body":
        before = incoming()
        sql(urls[name], "INSERT INTO t (v) SELECT md5(g::text) FROM generate_series(1, 100) g"), time.sleep(5)
        victims[name] = max(incoming() - before, key=lambda it: it.stat().st_size)
        sql(urls[name], HUNDRED), time.sleep(3)
    backup = Path(c("db", "backup", "chunk").removeprefix("file://"))
    victims["chunk"] = max((it for it in backup.iterdir() if "manifest" not in it.name.lower()), key=lambda it: it.stat().st_size)
    sql(urls["chunk"], HUNDRED), time.sleep(4)
    c.kill(0, 1, 2)
    victims.pop("control").unlink()  # The control's file is lost altogether. The others have one bad bit.
    for file in victims.values():
        data = bytearray(file.read_bytes())
        data[len(data) * 2 // 3] ^= 1
        file.write_bytes(data)
    with successor(c, place) as (new, said):
        print(said)
        print(new("fleet", "restore", "--from", place, "--partial", check=False))
        rows = {name: count_at(new, url) for name, url in urls.items()}
        assert rows["control"] == 100, rows
        verdict(None in rows.values(), f"rows at each URL after --partial: {rows}")
