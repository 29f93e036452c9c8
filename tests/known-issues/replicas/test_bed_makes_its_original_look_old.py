#!/usr/bin/python3
"""After a test bed has run beside it on copies of its disks, on the same machine, a cluster that is killed waits for a person.

A cluster whose processes were all killed should serve again without a command.

A machine keeps one stamp for each node (node/src/disk/proof.rs), and a copy takes that over: it cannot be told from a successor, whose
original really is old. Nothing is lost by the `fleet forget` that is asked for.

With `control`, no test bed is started.
"""
import re, sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *
from _disks import *

with Lab(*SMALL) as c:
    url = c.create("a")
    must(url, "create table t(v text); insert into t values ('kept')")
    ports = [c.port + 100 + 10 * i for i in range(3)]
    if not CONTROL:
        for i, copy in enumerate([c.copy(i, f"copy-{i}") for i in range(3)]):
            c.start_elsewhere(i, copy, ports[i], join=",".join(f"127.0.0.1:{it}" for it in ports))
        bed = lambda *words: c(*words, "--api", f"http://127.0.0.1:{ports[0] + 1}", check=False)
        for node in 0, 1:
            until(lambda: "[exit" not in bed("fleet", "forget", node, "--accept-loss"), 20)
        until(lambda: len(re.findall(r"\bup$", bed("fleet", "status"), re.M)) == 3, 20)
        for process in c.extras:
            process.kill(), process.wait()
    c.kill(0, 1, 2), c.start(0, 1, 2)
    seen = ask(url, "select v from t", 15)
    verdict(seen != ["kept"], f"the original gives {seen}")
