#!/usr/bin/python3
"""While one partition is down and the other leaders' clocks differ, a moment can hold one session's commit without another's earlier one.

Promise: a moment is a prefix of the serial order, whatever the clocks do.
Cause: a clean cut needs every partition (backup/src/archive/clean_cuts.rs). See journal/bugs/moment-lacked-an-earlier-commit.md.
"""
import itertools, mmap, struct

from _archive import *

GREMLIN = Path(__file__).resolve().parents[3] / "target/quick/librookery_gremlin_preload.so"
PANEL_BYTES, CLOCK_ERROR_AT = 840 + 256 * 16, 8

with Cluster("--nodes", 9, *SMALL) as c:
    c("fleet", "autopilot", "off"), directory_place(c)
    url = c.create("app", tps=200, size="100MB")
    sql(url, "CREATE TABLE t (id int PRIMARY KEY, turn int); INSERT INTO t SELECT generate_series(1, 12), 0"), c.split("app", 3)
    home, *others = c.json("db", "show", "app")["partitions"]
    # Most replicas of one partition, but not of the rest, nor of the directory.
    fast, doomed = next((fast, pair) for fast, down in itertools.permutations(others) for pair in itertools.combinations(down["replicas"], 2)
                        if not any({*pair} <= {*it} for it in (home["replicas"], fast["replicas"], range(3))))
    true, ahead = next(it for it in itertools.product(home["replicas"], fast["replicas"]) if len({*it, *doomed}) == 4)
    with open(c.node(ahead)["data_dir"] + ".gremlin", "w+b") as file:
        file.truncate(PANEL_BYTES)
        panel = mmap.mmap(file.fileno(), 0)
    c.kill(ahead), c.env.update(LD_PRELOAD=str(GREMLIN)), c.start(ahead), c.env.pop("LD_PRELOAD")
    assert c.all_up() and panel[0]
    for partition, node in (home, true), (fast, ahead):
        c("db", "move", "app", "--partition", partition["id"], "--to", node, "--wait")
    c("db", "backup", "app", "--force"), c.kill(*doomed)
    url = c.through(url, true)
    keys = [id for id in range(1, 13) if attempt(url, f"SET statement_timeout = '2s'; UPDATE t SET turn = 0 WHERE id = {id}") == "SET"]
    struct.pack_into("q", panel, CLOCK_ERROR_AT, 1)
    for turn, id in zip(range(1, 301), itertools.cycle(keys)):
        sql(url, f"UPDATE t SET turn = {turn} WHERE id = {id}"), time.sleep(0.01)
        if turn == 150:
            midway = moment()
    c.start(*doomed), c.all_up()
    (spread,), = restored(c, "app", midway, "SELECT max(turn) - min(turn) FROM t WHERE id = ANY (ARRAY%s)" % keys)
verdict(spread >= len(keys), f"{len(keys)} rows that were updated in turn are {spread} turns apart")
