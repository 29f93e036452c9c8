#!/usr/bin/python3
"""A node is rebuilt on a disk of 200 MB, for a database of 120 MB. Under writes it falls behind again, and its disk can run full.

Cause: journal/bugs/small-disk-was-never-rebuilt.md. With the argument `control` the database has 20 MB.
"""
from _disks import *

with small_disk() as (c, url):
    c.kill(0)
    for file in c.disk(0).iterdir():
        shutil.rmtree(file) if file.is_dir() else file.unlink()
    time.sleep(2)
    fill(url, 20 if CONTROL else 120)
    must(url, "CREATE TABLE busy AS SELECT ''::bytea AS v")
    c.start(0)
    assert c.all_up(60), "it is not rebuilt"
    for _ in range(200):
        with contextlib.suppress(psycopg.Error), connect(url) as session:
            session.execute("UPDATE busy SET v = %b", [os.urandom(100_000)])
    samples = [time.sleep(1) or c.node(0)["up"] for _ in range(10)]
    verdict(not all(samples[5:]), f"in the ten seconds after 20 MB of updates, it was up: {samples}")
