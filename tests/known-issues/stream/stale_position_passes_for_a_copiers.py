#!/usr/bin/python3
"""Old disks lose a commit that a consumer has been sent, and one of the same size takes its place. A transaction block of the consumer's role then asks for
`pg_current_wal_lsn()`. The consumer goes on from its position, which is that very one, and silently lacks the new commit. The control asks by a lone statement, and gets 55000.

Promise (docs/change-stream.md): a consumer that may have had commits which were lost gets 55000.
Cause: that is just how Debezium begins after a new snapshot, and a consumer gives nothing but the number (services/backend/src/stream/sendings.rs, SENT-2).
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _disks import Lab
from _stream import *


def hear(url, start, end):
    try:
        with Consumer(url) as consumer:
            return [int(it[0][3]["id"]) for it in consumer.start("s", position=start).until(end)]
    except Refused as error:
        return error.state


def outcome(url, position, begin):
    sql(url, "INSERT INTO t VALUES (2)")
    with connect(url) as session:
        session.execute(begin)
        assert lsn(session.execute("SELECT pg_current_wal_lsn()::text").fetchone()[0]) == position
    sql(url, "INSERT INTO t VALUES (3)")
    return hear(url, position, present(url))


with Lab("--nodes", 1, "--node-cores", 2, "--node-memory", "1GiB") as c:
    control, shop = urls = [c.create(name, 100, "100MB") for name in ("control", "shop")]
    for url in urls:
        sql(url, "CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION everything FOR TABLE t"), make_slot(url, "s")
    snapshot = c.copy(0, "snapshot")
    positions = [sql(url, "INSERT INTO t VALUES (1)") and present(url) for url in urls]
    assert [hear(url, 0, end) for url, end in zip(urls, positions)] == [[1], [1]]
    stamps = c.stamps(0)
    c.kill(0), [it.unlink() for it in stamps], c.roll_back(0, snapshot), c.start(0), c.all_up()
    assert outcome(control, positions[0], "SELECT") == "55000", "the control fails"
    seen = outcome(shop, positions[1], "BEGIN")
verdict(seen == [3], f"of the rows 2 and 3 the consumer gets {seen}")
