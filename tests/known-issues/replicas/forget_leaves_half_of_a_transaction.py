#!/usr/bin/python3
"""After two of one partition's disks are lost and forgotten, a split database shows half of a transaction.

Promise (docs/promises.md): a commit across partitions is whole.

No fix is possible that lets the database go on (journal/going-on-by-proof.md): one half is on no disk, and the other has been built on.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _disks import *

with Lab("--nodes", 6, *SMALL) as c:
    url = c.create("a")
    must(url, "create table t(id int primary key, v int); insert into t select generate_series(1, 40), 0")
    c.split("a", 2)
    parts = [set(map(int, it["replicas"])) for it in c.json("db", "show", "a")["partitions"]]
    # The other partition keeps a replica that has the commit.
    laggard, *lost = sorted(parts[1], key=lambda node: node not in parts[0])
    witness = min(parts[0] - parts[1])
    time.sleep(6), c.kill(laggard)
    must(c.door(url, witness), "update t set v = 1"), time.sleep(2)
    c.kill(*lost), c.start(laggard), time.sleep(3)
    for node in lost:
        assert until(lambda: c.at(laggard, "fleet", "forget", node, "--accept-loss"), 20)
    seen = must(c.door(url, witness), "select distinct v from t order by v")
    verdict(len(seen) > 1, f"one statement set every row to 1, and the rows hold {seen}")
