#!/usr/bin/python3
"""A lone CREATE INDEX of a table of 300,000 rows gets 40001 when its leader is killed, though a new leader is there at once.

Nothing is left behind, and a retry works. But two pages say that it does not happen, and migration tools do not retry.
A lone UPDATE or SELECT of that size gets it too. Only docs/shares.md names the bound. If it is to stay, mend those two pages, and this script can go.

Promises: "If the leader fails, a lone statement begins again" (docs/migrations.md). docs/sessions.md gives an autocommit statement "a delay",
and 40001 only "if no leader appears in 10 s, if some rows had already been sent, or if a bug crashed the leader".
Cause: a statement that is sent again may take 16 MiB and 500 ms (services/backend/src/resend.rs:20-22, step.rs:709), as few passes over a large table do.
"""
import sys, threading
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from cluster import *


def through_a_failover(c, url, statement):
    """Runs it at a follower's node. The leader is stopped first, so that the kill surely finds it under way."""
    leader = c.leader("shop")
    pid = c.node(leader)["pid"]
    with connect(c.through(url, (leader + 1) % 3)) as session:
        session.execute("SELECT 1 FROM small")
        os.kill(pid, signal.SIGSTOP)
        killer = threading.Timer(0.2, os.kill, [pid, signal.SIGKILL])
        killer.start()
        try:
            said = session.execute(statement).statusmessage
        except psycopg.errors.SerializationFailure as error:
            said = f"40001: {error.diag.message_primary}"
    killer.join(), time.sleep(0.5), c.start(leader)
    assert c.all_up()
    time.sleep(1)
    return said


with Cluster("--node-memory", "2GiB") as c:
    url = c.create("shop")
    for table, rows in ("small", 100), ("large", 300_000):
        sql(url, f"CREATE TABLE {table} (id int PRIMARY KEY, a text); INSERT INTO {table} SELECT g, md5(g::text) FROM generate_series(1, {rows}) g")
    control = through_a_failover(c, url, "CREATE INDEX ON small (a)")
    assert control == "CREATE INDEX", control
    said = through_a_failover(c, url, "CREATE INDEX ON large (a)")
verdict(said != "CREATE INDEX", f"on the large table: {said}")
