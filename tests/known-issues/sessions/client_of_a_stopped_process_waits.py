#!/usr/bin/python3
"""A client of a node whose process is stopped gets no error, though its database has failed over.

Cause: the node's kernel still acknowledges the query and answers keepalives, so nothing on the wire tells this from a long statement.
See journal/silent-nodes.md.
"""
import select, sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster() as c:
    c("fleet", "autopilot", "off")
    url, leader = c.create("app"), c.leader("app")
    elsewhere, pid = c.through(url, (leader + 1) % 3), c.node(leader)["pid"]
    client = connect(c.through(url, leader), keepalives_idle=1, keepalives_interval=1, keepalives_count=2, tcp_user_timeout=3000)
    os.kill(pid, signal.SIGSTOP)
    time.sleep(0.5)
    client.pgconn.send_query(b"SELECT 1")
    assert sql(elsewhere, "SELECT 1") == [(1,)]
    is_told = select.select([client.fileno()], [], [], 12)[0]
    os.kill(pid, signal.SIGCONT)
    verdict(not is_told, f"12 s after the failover the client has heard {'something' if is_told else 'nothing'}")
