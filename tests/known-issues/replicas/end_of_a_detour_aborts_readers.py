#!/usr/bin/python3
"""A transaction that only reads gets 40001 when a link that was cut has healed, though no node has failed.

Promise (docs/compatibility.md): "It ends with 40001 only if a node that it reads from fails or stops".

The link between the client's node and the leader is cut, and they reach each other through the third. A reader begins, and the cut heals.

Cause: the detour is closed once the direct way works again (node/src/network/detour.rs), and a transaction does not outlive its link.
"""
import socket
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *

SECONDS = 8
nodes, connections, is_cut = [], [], False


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
            if not (is_cut and ends == {0, 2}):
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
    sql(url, "CREATE TABLE t AS SELECT 1 AS a")
    c("db", "move", "shop", "--partition", c.json("db", "show", "shop")["partitions"][0]["id"], "--to", 2, "--wait")
    is_cut = True
    for ends, connection in connections:
        with contextlib.suppress(OSError):
            if ends == {0, 2}:
                connection.shutdown(socket.SHUT_RDWR)
    time.sleep(SECONDS)
    reader = connect(url)
    reader.execute("BEGIN READ ONLY; SELECT * FROM t")
    is_cut = False
    time.sleep(SECONDS)
    try:
        reader.execute("SELECT * FROM t; COMMIT")
    except psycopg.errors.SerializationFailure as error:
        verdict(True, f"after the cut had healed, the reader got 40001: {error.diag.message_primary}")
    verdict(False, "the reader committed")
finally:
    for node in nodes:
        node.kill()
        node.wait()
    shutil.rmtree(c.scratch, ignore_errors=True)
