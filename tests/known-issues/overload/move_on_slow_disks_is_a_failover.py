#!/usr/bin/python3
"""While flushes are slow, a planned move often ends as a failover: open transactions get 40001, "lost in a failover", also those that only read, and holders of advisory
locks get 57P01. No node has failed, and no link. Here each flush takes 200 ms, and the nodes are idle. One move in three is hit, and one in five at 100 ms.
The same happens on disks with flushes of 5 ms while another database's bulk load takes all their bandwidth (`--disk fsync=5ms,mib=10`).
This may be one source of the aborted readers that docs/known-issues.md has as "not traced".

Promise: docs/promises.md, "A planned move of a leader aborts no transaction, and ends no advisory lock"; "A full, failing or very slow disk costs time and no answer".
Cause, by the debug log, where each such move skips two or three terms, and by reading: the heir's election takes two flushes, and its first entry a third.
The carried transactions meanwhile ask all replicas for a leader, and those campaign again after about 100 ms (replication/multiraft/src/replica/election.rs:23).
So terms pass, and one that has won logs an entry and is deposed before it serves. The next leader then
cannot tell that nobody has served, and drops the list (CARRY-2, transactions/transaction/src/transfer/succession.rs:132).

The control is the same with flushes of 2 ms.
"""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / it) for it in (".", "lib", "replicas")]
from _busy import *

DATABASES, ROUNDS = 6, 5


def moves(c, name):
    url, losses = c.create(name), []
    sql(url, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0)")
    for turn in range(ROUNDS):
        sessions = writer, reader, holder = [connect(c.through(url, node)) for node in range(3)]
        try:
            leader = int(c.leader(name))
            writer.execute("BEGIN; UPDATE t SET v = v + 1 WHERE id = 1"), reader.execute("BEGIN; SELECT v FROM t WHERE id = 2")
            holder.execute(f"SELECT pg_advisory_lock({turn})")
            c.move(name, (leader + 1) % 3, check=False, timeout=30)
            answers = [outcome(writer, "COMMIT"), outcome(reader, "SELECT v FROM t WHERE id = 2"), outcome(holder, "SELECT 1")]
            losses.append(answers if answers != ["COMMIT", "(0,)", "(1,)"] else None)
        except (RuntimeError, psycopg.Error):  # It has no leader just now.
            time.sleep(1)
        [it.close() for it in sessions]
    return losses


def losses(flush):
    with Host("--disk", f"fsync={flush}", cores=2, memory=1024) as c, ThreadPoolExecutor(DATABASES) as pool:
        all = sum(pool.map(lambda at: moves(c, f"shop{at}"), range(DATABASES)), [])
        assert len(all) >= DATABASES and not c.logged(*SILENCE)
    lost = [it for it in all if it]
    print(f"flushes of {flush}: {len(lost)} of {len(all)} moves lost something. {lost[:1]}")
    return len(lost)


assert losses("2ms") == 0
lost = losses("200ms")
verdict(lost > 0, f"{lost} planned moves aborted open transactions or ended advisory locks")
