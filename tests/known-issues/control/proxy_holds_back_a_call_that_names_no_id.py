#!/usr/bin/python3
"""A plain HTTP `DELETE` without `If-Match`, which a proxy sends on only later, drops the next database of that name.

Promise: docs/promises.md: an order that its caller has given up does not take effect later.

Cause: the node gets the same bytes at the same time as from a caller that means the new database, and that one must be obeyed
(journal/bugs/late-call-overtakes.md). IF_MATCH=1 has the caller name the database's id.
"""
import socket, sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

with Cluster("--nodes", 3, "--node-cores", 1) as c:
    c.create("shop")
    precondition = f'If-Match: "{c.json("db", "show", "shop")["id"]}"\r\n' if os.environ.get("IF_MATCH") else ""
    held = f"DELETE /v1/databases/shop HTTP/1.1\r\nHost: db\r\n{precondition}Authorization: Bearer {c.token}\r\n\r\n"
    c("db", "drop", "shop")
    c.create("shop")
    host, port = c.node(0)["api"].removeprefix("http://").split(":")
    proxy = socket.create_connection((host, int(port)))
    proxy.sendall(held.encode())
    answer = proxy.recv(100).decode().splitlines()[0]
    verdict(not c.json("db", "list"), answer)
