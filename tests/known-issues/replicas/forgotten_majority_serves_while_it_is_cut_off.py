#!/usr/bin/python3
"""Two nodes that were forgotten while they were only cut off go on serving, and what they commit is lost.

Promise (README): no acknowledged commit is lost.

No fix is possible (journal/going-on-by-proof.md). They are a majority, and nothing that they can hear differs from the loss of
the third node, which they must outlast. Their replicas are set aside once all three meet.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _disks import *

with Lab(*SMALL) as c:
    url = c.create("a")
    must(url, "create table t(v text); insert into t values ('first')"), time.sleep(6)
    c.pause(1, 2), time.sleep(10)
    for node in 1, 2:
        until(lambda: c.at(0, "fleet", "forget", node, "--accept-loss"), 20)
    must(c.door(url, 0), "insert into t values ('alone')")
    c.pause(0), c.resume(1, 2)
    answer = ask(c.door(url, 1), "insert into t values ('acknowledged')", 30)
    c.resume(0)
    seen = must(c.door(url, 0), "select v from t")
    verdict(answer == "INSERT 0 1" and lacks(seen, "acknowledged"), f"the forgotten nodes answered {answer}, and the table holds {seen}")
