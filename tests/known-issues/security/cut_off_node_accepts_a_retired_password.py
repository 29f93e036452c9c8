#!/usr/bin/python3
"""A node whose mirror cannot learn of a retirement gives out rows for the retired password (T8).

Promise: docs/security.md: a retired password "opens nothing". And a node that cannot know whether a credential stands must not use it to give out rows.

Trigger: three nodes hold the directory and three others the database. Those three are stopped while the password is retired, and start again when the directory's
three are down. They reach each other and the database's leader, but nobody who knows of the retirement. The same holds across a cut between the two groups.

Cause: `Mirror::copy_from_peers` (control/src/mirror.rs) takes the peers' word when no directory answers, as R12 asks, and the retirement was acknowledged without any of
the database's own replicas. To end it, a retirement would have to be committed in the database's home too, and each transaction checked against that.
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 6, "--node-cores", 1) as c:
    c("fleet", "autopilot", "off")
    directory = [int(it["id"]) for it in c.json("fleet", "status")["nodes"] if it["holds_directory"]]
    others = [index for index in range(6) if index not in directory]
    for name in (f"shop{n}" for n in range(20)):
        url = c.create(name, tps=10, size="10MB")
        if len(set(map(int, c.json("db", "show", name)["partitions"][0]["replicas"])) & set(others)) >= 2:
            break
    sql(url, "CREATE TABLE secrets AS SELECT 42 AS n")
    old, c.env["ROOKERY_API"] = c.through(url, others[0]), c.node(directory[0])["api"]
    c("db", "password", name)
    time.sleep(6)
    c.kill(*others)
    said = c("db", "password", name, "--retire", check=False)
    if said.startswith("[exit"):
        verdict(False, f"the retirement was not acknowledged: {said}")
    c.kill(*directory)
    c.start(*others)
    end = time.time() + 30
    while time.time() < end:
        try:
            verdict(True, f"the retired password read {sql(old, 'SELECT n FROM secrets')}")
        except psycopg.Error as error:
            said = str(error).strip().splitlines()[0]
            time.sleep(1)
    verdict(False, said)
