#!/usr/bin/python3
"""A plain HTTP `DELETE` that waits in a node's socket through a pause of under a second drops the next database of that name.

Promise: docs/promises.md: an order that its caller has given up does not take effect later.

Trigger: a node is paused for 0.6 s with the call in its socket. The caller gives up after 50 ms, behind a proxy that keeps its own connection open, drops the
database through another node, and makes a new one of that name. That takes the new database's creation to finish within the pause, so it is tried several times.
CLOSE=1 has the caller close its connection, as one without a proxy does.

Cause: the call names the database and not its id, and to the node that takes it it looks new. ORDER-4 (control/src/orders.rs) refuses it only after a stall of STALL_MIN.
No limit can end this, since a proxy may hold a call back too: the caller would have to say which database it means.
"""
import socket, sys, threading, urllib.request
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

def call(node, method, path, body=None):
    headers = {"Authorization": "Bearer " + c.token, "Content-Type": "application/json"}
    return json.load(urllib.request.urlopen(urllib.request.Request(node["api"] + path, body and json.dumps(body).encode(), headers, method=method)))

with Cluster("--nodes", 5, "--node-cores", 1) as c:
    c("fleet", "autopilot", "off")
    nodes, fleet = c.status()["nodes"], c.json("fleet", "status")["nodes"]
    paused = nodes[int(next(it["id"] for it in fleet if not it["holds_directory"]))]
    other = next(it for it in nodes if it is not paused)
    c("fleet", "drain", paused["index"])
    names, tried = lambda: [it["name"] for it in call(other, "GET", "/v1/databases")], 0
    for name in (f"shop{n}" for n in range(5)):
        order = {"name": name, "size_bytes": 10**6, "tps": 1}
        call(other, "POST", "/v1/databases", order)
        time.sleep(1.5)
        began = time.time()
        os.kill(paused["pid"], signal.SIGSTOP)
        host, port = paused["api"].removeprefix("http://").split(":")
        proxy = socket.create_connection((host, int(port)))
        proxy.sendall(f"DELETE /v1/databases/{name} HTTP/1.1\r\nHost: db\r\nAuthorization: Bearer {c.token}\r\n\r\n".encode())
        time.sleep(0.05)
        os.environ.get("CLOSE") and proxy.close()
        # Its answer waits for the paused node, so the list shows when it is done.
        again = threading.Thread(target=call, args=(other, "DELETE", "/v1/databases/" + name))
        again.start()
        while name in names():
            time.sleep(0.01)
        call(other, "POST", "/v1/databases", order)
        took = time.time() - began
        os.kill(paused["pid"], signal.SIGCONT)
        again.join()
        time.sleep(1.5)
        tried += took < 0.7
        if name not in names():
            verdict(True, f"the new {name} was gone after a pause of {took:.2f} s")
    assert tried, "no new database was made within 0.7 s"
    verdict(False, f"the new database outlived {tried} short pauses")
