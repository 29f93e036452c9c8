#!/usr/bin/python3
"""Sixteen idle databases of 40 MB each are split in eight, one after another, and then all merged at once. Nodes of 512 MiB go to between 570 and 880 MiB, which on real
machines ends all three. With 24 databases each passes 900 MiB, splitting them at once does it too, and other databases wait up to seven seconds for a commit.

Promise: docs/shares.md, "All memory is charged", and a node keeps within its memory; docs/promises.md, "No statement, message or request ... exhausts a node".
Cause: the limits on pages and queues bound one copy, to over 100 MiB (transactions/coordinator/src/repartition/copy.rs:19 to 22). Nothing bounds how many a node builds at once,
and no budget counts them.

The control is the same number of splits, one after another.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _busy import *

MEMORY, NAMES = 512, [f"shop{at}" for at in range(16)]


def fill(name):
    sql(c.create(name), """CREATE TABLE t (id int PRIMARY KEY, k text UNIQUE, t text);
        INSERT INTO t SELECT g, md5(g::text), repeat(md5(g::text), 32) FROM generate_series(1, 40000) g""")


with Host(cores=1, memory=MEMORY) as c:
    for name in NAMES:
        fill(name), c.split(name, 8)
    print(f"split one by one: {c.peaks} MiB")
    assert max(c.peaks) < MEMORY * 1.1
    with ThreadPoolExecutor(len(NAMES)) as pool:
        said = list(pool.map(lambda name: c("db", "split", name, "--partitions", 1, "--by", "hash", "--wait", check=False, timeout=90), NAMES))
    print(f"{sum(not it.startswith('[exit') for it in said)} were merged")
    peaks, ended = c.peaks, c.ended()
verdict(max(peaks) > MEMORY * 1.25 or bool(ended), f"merging {len(NAMES)} databases at once took nodes of {MEMORY} MiB to {peaks}")
