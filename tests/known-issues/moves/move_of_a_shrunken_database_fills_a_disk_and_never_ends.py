#!/usr/bin/python3
"""A database of 800 kB is moved to a node with 280 MB free. The order is accepted, the copy fills that disk, and the move never ends.

The database once had 400 MB of payloads, which `UPDATE t SET v = NULL` has cleared. Its files still have them, since nothing compacts an ample disk. The
taker fetches those files until its disk is into its reserve, drops some, and begins again, for good. Meanwhile the writes of its other databases "go on with two
copies, because that node's disk is full". `fleet status` says nothing, and no other move of the partition is taken: "already moving". A drain is
accepted too, and fares alike. With `control` the payloads were never there, and the move ends at once.

Promise (docs/promises.md): "An order that does not fit is refused", "every move ends", and "No tenant fills a disk".

Cause: room is judged by the rows' size (services/control/src/directory/room.rs:135-138), but a replica with files of its own is always sent as those, with all
that is dead in them (replication/multiraft/src/job.rs, `Work::ReadChunk`). The taker knows their sizes, yet fetches until it has no room, and then tries
again (transactions/cluster/src/files.rs:383). Nothing has the sender compact them, or send rows instead.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _small_disk import *

with contextlib.ExitStack() as stack, Lab("--nodes", 4, *SMALL) as c:
    url = c.create("app", size="3GB")
    taker = next(index for index in range(4) if str(index) not in map(str, c.replicas("app")))
    give_disk(stack, c, taker, 300)
    must(url, "CREATE TABLE t (v bytea)")
    if CONTROL:
        must(url, "INSERT INTO t SELECT NULL FROM generate_series(1, 80000)")
    else:
        load(url, "t", 400)
    time.sleep(8), must(url, "UPDATE t SET v = NULL"), time.sleep(15)
    shown, room = c.json("db", "show", "app"), [free(c, taker)]
    said = c("db", "move", "app", "--partition", shown["partitions"][0]["id"], "--to", taker, check=False)
    has_ended = until(lambda: room.append(free(c, taker)) or c.json("db", "show", "app")["moves_running"] == 0, 75)
    has_stopped = not c.node(taker)["pid"]
verdict(not has_ended or has_stopped, f"{shown['used_bytes']} bytes to a disk with {room[0]} MB free: {said}. After 75 s that has {'' if has_ended else 'not '}ended, and the disk was down to {min(room)} MB"
        + ". Its node has stopped" * has_stopped)
