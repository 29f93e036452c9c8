#!/usr/bin/python3
"""Moving one family of a thousand to another partition copies every row of the database.

Promise: a hot 400 GB tenant is repartitioned while it runs. What that costs should follow what moves.
Cause: `Scheme::places_alike` (crates/layout/src/layout.rs) compares whole maps and whole lists of partitions, and
`Transition::keeps` (crates/layout/src/transition.rs) has every index that is not alike rebuilt at every partition.
"""
import json, sys, time
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from cluster import Cluster, sql, verdict

SHARE_MAX = 0.2
DIGEST = "SELECT count(*), sum(team * id), sum(ascii(note)) FROM item"


def written(c):
    """What the nodes have written to files and sockets."""
    return sum(int(Path(f"/proc/{node['pid']}/io").read_text().split()[3]) for node in c.status()["nodes"])


def lay_out(c, partition_of_team_7):
    families = [{"values": [7], "partition": partition_of_team_7}]
    layout = c.scratch / "layout.json"
    layout.write_text(json.dumps({"maps": {"m": {"families": families}}, "tables": {"item": {"by": {"columns": ["team"], "map": "m"}}}}))
    time.sleep(5)  # for flushes and compactions that are owed
    before = written(c)
    c("db", "split", "app", "--partitions", 4, "--layout", layout, "--wait")
    return (written(c) - before) / 1e6


with Cluster("--nodes", 4, "--node-cores", 2, "--node-memory", "1GiB") as c:
    c("fleet", "autopilot", "off")
    url = c.create("app")
    sql(url, "CREATE TABLE item (team int, id int, note text, PRIMARY KEY (team, id))")
    sql(url, "INSERT INTO item SELECT g / 500, g, repeat(md5(g::text), 6) FROM generate_series(0, 499999) g")
    digest = sql(url, DIGEST)
    everything, one = lay_out(c, 0), lay_out(c, 1)
    assert sql(url, DIGEST) == digest
    verdict(one > SHARE_MAX * everything, f"the nodes wrote {everything:.0f} MB to split it all, and {one:.0f} MB to move a thousandth of it")
