#!/usr/bin/python3
"""After a planned move, pgxpool's `Pool.Ping`, the usual health check of a Go service, returns FATAL 57P01 to the application.

This sends what pgx does: a statement named stmtcache_..., by which the gateway knows the driver, and the empty query "-- ping".
Cause: any empty query is taken for a pool's own check (`is_pools_check` in gateway/src/retirement/habits.rs), also from pgx, which
absorbs a false status in ReadyForQuery. `Pool.Ping` uses a connection that it has already acquired, and does not try another.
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
    with connect(url, hostaddr=address, port=port) as connection:
        wire = connection.pgconn
        wire.prepare(b"stmtcache_1", b"SELECT $1::int")
        for _ in range(3):
            assert wire.exec_(b"-- ping").status == psycopg.pq.ExecStatus.EMPTY_QUERY
            assert wire.exec_prepared(b"stmtcache_1", [b"7"]).get_value(0, 0) == b"7"
        c("db", "move", "app", "--partition", partition["id"], "--to", (partition["leader"] + 1) % 3, "--wait")
        end = time.time() + 30
        while wire.transaction_status == psycopg.pq.TransactionStatus.IDLE:
            assert time.time() < end, "the connection was not retired"
            time.sleep(0.2)
            try:
                connection.execute("-- ping")
            except psycopg.OperationalError as error:  # libpq may drop the code when the connection closes
                assert "led by another node" in str(error), error
                verdict(True, f"the ping failed: {str(error).splitlines()[0]}")
        connection.close()
verdict(False, "the connection was retired by its status, which pgx absorbs")
