#!/usr/bin/python3
"""Writes across partitions stop while a node that has lost one of its links can neither make nor take a new connection.

Promise (docs/promises.md): "A partition serves while a majority of its replicas are up and caught up".

Three nodes each lead one partition. A firewall then passes no new connection to or from the third, as when its table is full,
and the link between the first and the third is reset.

Cause: the third keeps its majority by its old link to the second, so nothing fails over. And a detour is a new connection
from the second (node/src/network/detour.rs): it is not carried on the link that the second has.
"""
import socket
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

SECONDS = 12
nodes, connections, is_full = [], [], False


def dialler(port):
    """The node that owns a local port."""
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines())
    sockets = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}")}
    for index, node in enumerate(nodes):
        for descriptor in Path(f"/proc/{node.pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                if os.readlink(descriptor) in sockets:
                    return index


def copy(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def firewall(index, listener):
    while True:
        caller, (_, port) = listener.accept()
        with contextlib.suppress(OSError):
            ends = {index, dialler(port)}
            if not (is_full and 2 in ends):
                called = socket.create_connection(("127.0.0.1", PORT + 10 * index + 1))
                connections.append((ends, caller))
                for pair in (caller, called), (called, caller):
                    threading.Thread(target=copy, args=pair, daemon=True).start()
                continue
        caller.close()


c = Cluster()
try:
    secret = c.scratch / "secret"
    secret.write_text(os.urandom(32).hex())
    addresses = [f"127.0.0.1:{PORT + 10 * index}" for index in range(3)]
    for index, address in enumerate(addresses):
        listener = socket.create_server(("127.0.0.1", PORT + 10 * index))
        options = ["--data-dir", c.scratch / str(index), "--name", str(index), "--listen", f"127.0.0.1:{PORT + 10 * index + 1}", "--advertise", address]
        nodes.append(subprocess.Popen([BINARY, "node", *options, "--join", ",".join(addresses), "--secret-file", secret, "--cores", "2"], stderr=subprocess.DEVNULL))
        threading.Thread(target=firewall, args=(index, listener), daemon=True).start()
    c.env["ROOKERY_API"] = f"http://127.0.0.1:{PORT + 3}"
    time.sleep(3)
    c.env["ROOKERY_TOKEN"] = c("init", "--secret-file", secret).split()[-1]
    c("fleet", "autopilot", "off")
    url = make_conninfo(c.create("shop"), host="127.0.0.1", port=PORT + 2)
    sql(url, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT generate_series(1, 30), 0")
    c.split("shop", 3)
    for index, partition in enumerate(c.json("db", "show", "shop")["partitions"]):
        c("db", "move", "shop", "--partition", partition["id"], "--to", index, "--wait")
    client = connect(url)
    client.execute("UPDATE t SET v = 1; SET statement_timeout = '3s'")
    is_full = True
    for ends, connection in connections:
        with contextlib.suppress(OSError):
            if ends == {0, 2}:
                connection.shutdown(socket.SHUT_RDWR)
    commits, end = 0, time.time() + SECONDS
    while not commits and time.time() < end:
        with contextlib.suppress(psycopg.OperationalError):
            commits += bool(client.execute("UPDATE t SET v = 2"))
    verdict(not commits, f"{'a' if commits else 'no'} write across the partitions committed in {SECONDS} s")
finally:
    for node in nodes:
        node.kill()
        node.wait()
    shutil.rmtree(c.scratch, ignore_errors=True)
