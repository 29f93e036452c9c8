#!/usr/bin/python3
"""With names, a node's process stands still for four seconds and then goes on, and its idle client has lost its session.

Cause: the guard resets the connections, since it cannot know that the node will go on (node/src/sockets/guard.rs).
With `control` it stands still for half a second.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--dns-zone", "db.test") as c:
    client, pid = connect(c.through(c.create("app"), 0)), c.node(0)["pid"]
    os.kill(pid, signal.SIGSTOP)
    time.sleep(0.5 if "control" in sys.argv else 4)
    os.kill(pid, signal.SIGCONT)
    try:
        client.execute("SELECT 1")
    except psycopg.OperationalError:
        pass
    verdict(client.closed, f"the session is {'lost' if client.closed else 'kept'}")
