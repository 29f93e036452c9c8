#!/usr/bin/python3
"""Tries for a statement that gets its leader killed for lack of memory, is sent again, and gets the next leader killed too.

The script kills any node that grows by 200 MiB, as the kernel would on a machine with less memory than the node was told of.
The statement is sent again, but with 16 MiB (journal/bugs/warning-of-a-crash-went-unread.md). So this usually passes.
"""
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

GREEDY = "SELECT sum(length(it)) FROM unnest(ARRAY(SELECT repeat(g::text, 1000000) FROM generate_series(1, 200) g)) it"


def resident_mib(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20


with Cluster("--node-cores", 2, "--node-memory", "16GiB") as c, ThreadPoolExecutor(1) as pool:
    c("fleet", "autopilot", "off")
    url = c.create("shop", tps=20000, size="100GB")
    sql(url, "SELECT 1")
    url = c.through(url, (c.leader("shop") + 1) % 3)
    limits = {node["pid"]: resident_mib(node["pid"]) + 200 for node in c.status()["nodes"]}
    statement = pool.submit(sql, url, GREEDY)
    while not wait([statement], 0.005).done:
        for pid in [pid for pid, limit in limits.items() if resident_mib(pid) > limit]:
            os.kill(pid, signal.SIGKILL)
            del limits[pid]
    answer = statement.exception() or statement.result()
    assert len(limits) < 3, f"no node was killed: {answer}"
    verdict(len(limits) < 2, f"{3 - len(limits)} of 3 nodes were killed, and the statement got: {answer}")
