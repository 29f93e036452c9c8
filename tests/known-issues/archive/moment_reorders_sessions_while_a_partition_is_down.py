#!/usr/bin/python3
"""While one partition is down and the other leaders' clocks differ, a moment can hold one session's commit without another's earlier one.

Promise: a moment is a prefix of the serial order, whatever the clocks do.
Cause: a clean cut needs every partition (backup/src/archive/clean_cuts.rs). See journal/bugs/moment-lacked-an-earlier-commit.md.
"""
import itertools

from _archive import *

with Cluster("--nodes", 9, *SMALL) as c:
    c("fleet", "autopilot", "off"), directory_place(c)
    url = c.create("app", tps=200, size="100MB")
    sql(url, "CREATE TABLE t (id int PRIMARY KEY, turn int); INSERT INTO t SELECT generate_series(1, 12), 0"), c.split("app", 3)
    home, *others = c.json("db", "show", "app")["partitions"]
    # Most replicas of one partition, but not of the rest, nor of the directory.
    fast, doomed = next((fast, pair) for fast, down in itertools.permutations(others) for pair in itertools.combinations(down["replicas"], 2)
                        if not any({*pair} <= {*it} for it in (home["replicas"], fast["replicas"], range(3))))
    true, ahead = next(it for it in itertools.product(home["replicas"], fast["replicas"]) if len({*it, *doomed}) == 4)
    put_ahead = clock_of(c, ahead)
    for partition, node in (home, true), (fast, ahead):
        c("db", "move", "app", "--partition", partition["id"], "--to", node, "--wait")
    c("db", "backup", "app", "--force"), c.kill(*doomed)
    url = c.through(url, true)
    keys = [id for id in range(1, 13) if attempt(url, f"SET statement_timeout = '2s'; UPDATE t SET turn = 0 WHERE id = {id}") == "SET"]
    put_ahead(1)
    for turn, id in zip(range(1, 301), itertools.cycle(keys)):
        sql(url, f"UPDATE t SET turn = {turn} WHERE id = {id}"), time.sleep(0.01)
        if turn == 150:
            midway = moment()
    c.start(*doomed), c.all_up()
    (spread,), = restored(c, "app", midway, "SELECT max(turn) - min(turn) FROM t WHERE id = ANY (ARRAY%s)" % keys)
verdict(spread >= len(keys), f"{len(keys)} rows that were updated in turn are {spread} turns apart")
