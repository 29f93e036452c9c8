#!/usr/bin/python3
"""A split holds a very large row in memory several times over, and charges that to nobody.

Rows of 100 MiB leave a node of 640 MiB well under its memory while they are written. A split takes it past that.

Cause: a move sends rows whole (coordinator/src/bulk_copy.rs), where a replica's copy sends their pieces.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

MEMORY_MIB, ROW_MIB = 640, 100


def peak_mib(pids):
    lines = [line for pid in pids for line in open(f"/proc/{pid}/status") if line.startswith("VmHWM")]
    return max(int(line.split()[1]) >> 10 for line in lines)


with Cluster("--node-memory", f"{MEMORY_MIB}MiB") as c:
    c("fleet", "autopilot", "off")
    url, pids = c.create("app", size="5GB"), [node["pid"] for node in c.status()["nodes"]]
    for table in range(4):
        sql(url, f"CREATE TABLE t{table} (id int PRIMARY KEY, doc text)")
        for row in range(2):
            sql(url, f"INSERT INTO t{table} VALUES ({row}, repeat('abcdefgh', {ROW_MIB << 17}))")
    loaded = peak_mib(pids)
    c("db", "split", "app", "--partitions", 2, "--wait", timeout=200)
    split = peak_mib(pids)
verdict(split > min(MEMORY_MIB, loaded + ROW_MIB), f"a node of {MEMORY_MIB} MiB had at most {loaded} MiB resident while the rows were written, and {split} MiB in the split")
