#!/usr/bin/python3
"""Five nodes have one idle connection each, made by the node's address. Four are wanted, and the fifth is emptied, but may never stop.

Cause: only a session that came by a name is ended (gateway/src/retirement), since any other would come straight back. With `control` they hang up.
"""
from _disks import *

with Cluster(*SMALL, "--nodes", 5) as c:
    url = c.create("shop", 20)
    sessions = [connect(c.through(url, node)) for node in range(5)]
    powers = lambda: [node["power"] for node in c.json("fleet", "status")["nodes"]]
    assert until(lambda: set(powers()) != {"needed"}, 150), "no node was emptied"
    if CONTROL:
        [session.close() for session in sessions]
    verdict(not until(lambda: "may-stop" in powers(), 80), f"the nodes are {powers()}")
