#!/usr/bin/python3
"""After a planned move, workers that each keep a connection of tokio-postgres, made by the database's name, lose it with 57P01.

This sends what that driver does: statements named s0, s1 and so on.
Cause: nothing on the wire tells them from deadpool, which absorbs the closing (`suits` in gateway/src/retirement/mod.rs).
"""
import socket, struct, sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import *


def look_up(name, server):
    """Asks one of the cluster's name servers for the name's address."""
    host, port = server.rsplit(":", 1)
    labels = b"".join(bytes([len(it)]) + it.encode() for it in name.split("."))
    with socket.socket(type=socket.SOCK_DGRAM) as udp:
        udp.settimeout(5)
        udp.sendto(struct.pack("!6H", 1, 0, 1, 0, 0, 0) + labels + struct.pack("!BHH", 0, 1, 1), (host, int(port)))
        assert udp.recv(512)[6:8] != bytes(2), f"{name} has no address"


with Cluster("--dns-zone", "db.test") as c:
    c("fleet", "autopilot", "off")
    url = c.create("app")
    partition = c.json("db", "show", "app")["partitions"][0]
    address, port = c.node(partition["leader"])["sql"].rsplit(":", 1)
    # Only connections that may have come by the database's name are retired.
    for node in c.status()["nodes"]:
        look_up(psycopg.conninfo.conninfo_to_dict(url)["host"], node["dns"])
    workers = [connect(url, hostaddr=address, port=port) for _ in range(2)]
    for worker in workers:
        worker.pgconn.prepare(b"s0", b"SELECT 7")
        assert worker.pgconn.exec_prepared(b"s0", []).get_value(0, 0) == b"7"
    c("db", "move", "app", "--partition", partition["id"], "--to", (partition["leader"] + 1) % 3, "--wait")
    for worker in workers * 100:
        time.sleep(0.1)
        try:
            worker.execute("BEGIN"), worker.pgconn.exec_prepared(b"s0", []), worker.execute("COMMIT")
        except psycopg.OperationalError as error:
            verdict(True, str(error).splitlines()[0])
verdict(False, "both connections stayed")
