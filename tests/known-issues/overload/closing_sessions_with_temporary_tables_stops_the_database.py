#!/usr/bin/python3
"""An application with 1,500 connections, each with one temporary table, is restarted. For the next minute its database's leader is at full load and out of memory:
a query of the catalog or a CREATE TABLE gets 53200, and a node of 1 GiB goes to nearly 2 GiB. Then it gives up, and nearly all the temporary tables stay, with their rows,
though no session is left. With 1,000 connections the errors last from 20 to 60 s, and the tables stayed in one run of three.

Promise: O5 and O6, a node keeps within its memory, and a tenant's "small statements go on" (docs/shares.md). CHANGELOG.md: an ended session's tables stay "for up to 20 s".
Cause: each closed session sends its own DISCARD TEMP, all at once, and again every 100 ms (server/gateway/src/temporary.rs:65). By reading, each holds its own copy of the catalog
while it waits for its locks, so they use up the database's memory and fail each other. After 60 s they stop trying (line 17), and nobody takes the schemas of a living gateway away
(query/sql/src/ddl/temporary.rs:5).

The control is the same with 100 connections.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _busy import *

COUNT = "SELECT count(*) FROM pg_class WHERE relname = 'basket'"


async def restart(name, count):
    url = c.tenant(name, tps=5000)
    clients = await crowd([c.through(url, node) for node in range(3)], count)
    for client in clients:
        await client("CREATE TEMP TABLE basket (item int PRIMARY KEY); INSERT INTO basket VALUES (1)")
    for client in clients:
        client.send(b"X", b""), client.close()
    began, errors, left = time.time(), collections.Counter(), None
    while time.time() < began + 100 and left != "(0,)":
        await asyncio.sleep(2)
        left = timed(url, COUNT, 10, "5s") or "no answer"
        errors.update([left[:19]][left.startswith("("):])
    print(f"{count} sessions: {time.time() - began:.0f} s later the tables are {left}; errors meanwhile: {dict(errors)}; {max(c.peaks)} MiB")
    return left != "(0,)" or errors.total() > 5 or max(c.peaks) > 1280


with Host(cores=1, memory=1024) as c:
    assert not asyncio.run(restart("control", 100))
    shows = asyncio.run(restart("shop", 1500))
verdict(shows, "after 1,500 sessions with temporary tables had ended, " + ("their tables stayed, queries failed, or a node passed its memory" if shows else "all was well"))
