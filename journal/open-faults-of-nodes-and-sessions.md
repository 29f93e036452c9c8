# Faults of nodes and sessions that stay, or did not show

## What stays
**The end of a session aborts a reader of the catalog.** The reader has seen a table that is then dropped, so it can write only if the drop waits for it. That was tried by hand, with a `lock_timeout` below the 10 ms after
which a reader gives way. The reader's `DROP VIEW` then succeeded. But its `DROP TYPE` of an enum that the temporary table used got 2BP01, which no retry loop handles, and a test suite's teardown does just that.
To have new transactions wait for such a drop was not built: it helps only at one gateway, and would hold up every client of a database whose sessions often end with temporary tables.
So the 40001 stays, and a busy machine makes `make suites` meet it now and then. A real fix takes temporary objects out of the shared catalog.

**Workers that each keep a connection of tokio-postgres lose it after a move.** They send what deadpool sends. The guess is [no longer made after a split](bugs/retirement-failed-pings-and-workers.md). Without it after a move,
no database with such a pool would be packed, and the fleet's benchmarks rest on those. That such a pool is retired is [promised](../docs/connections.md), so no rule keeps both promises.

**A client of a stopped process waits for as long as that lasts.** Its kernel answers for it, with keepalives of a second and `tcp_user_timeout` too. Only another process on that machine could reset its sockets ([silent nodes](silent-nodes.md)).

**A very large `DELETE` on disks that are all full** has [no fix](bugs/deletes-fill-the-disk.md).

**Pieces of large values that an earlier release left.** 021c5893 was made to leave some, and a restore keeps them. A sweep was weighed and not built. Pieces have no locks of their own, and a move or a restore writes them apart
from their row, so a piece without a row is no proof that it is dead. A mistake there would lose a value, to gain the room of one row for each move that met this race.

**Large loads with different leaders.** In the simulator three leaders each admit a load that fits alone, at one instant. A fix needs the disk's own node to grant its room, which is one more round trip
before a large commit, and a claim that outlives its leader. It was not built. Real disks did not show it (below).

**A `DELETE` beside a full disk and a lost follower.** Deletes are always admitted (DISK-4). If the only follower left is behind and has no room to catch up, the commit waits, with its locks, until it has or the other is back. By reading, the leader steps down after 10 s, and the client then gets 40003.
`statement_timeout` ends no commit that has begun, as in PostgreSQL with a synchronous standby. Refusing such a delete was weighed. The leader admits by the disks' room, and does not know how far a follower has come.
By room alone it would also refuse the deletes that free a follower which is not behind. And a commit that is under way when the node is lost would still wait.

**A disk without a free byte stops its node,** at the first write to the log or the store that fails. What such a write has left is not known, so the node does not go on. The others do, and it is `up` again once it is started with some room.
A node whose disk fails every read stops too: it finds the damage, hands over, and then cannot read its own identity to start over. In one run no statement failed, and it came back once reads worked.

**A full disk keeps idle databases busy.** Its node drops an append in silence and still answers heartbeats, so the leader sends it again at every tick and never sleeps. A hundred such databases took 75% of a core, for 5% before.
A leader could treat that replica as away, but it is also what a majority falls back on, and its small appends are what lets a drop through. That changes when a group may sleep, and was not tried.

**A move restarts the clock of a wait for a lock.** By reading, the successor is sent the whole `lock_timeout` and not what is left, and counts the 15 and 20 s behind an idle writer from zero. `statement_timeout` ends on time.

## What did not show
**`fleet forget` says "there is no node" when it is repeated.** That is true by then: the first call has taken the node out of the fleet. One that has come back and is lost again can be forgotten again.

**Readers that are aborted though their leader stays.** [A script](../tests/known-issues/replicas/reader_is_aborted_though_its_leader_stays.py) has ten short readers and two writers go through splits, merges and moves, at first without faults and then with pauses. It cuts no links.

**Large writes with different anchors.** Three databases with three leaders, and then eighteen, each loaded 2 to 18 MB and committed at the same instant, eight times over, on disks of 100 and 300 MB. No disk had less free
than its reserve, and no node ended. Rows are staged before they commit, and count twice in the room that is reported, up to 1 GiB. By that arithmetic three such commits would each need some 2 GB to overrun a disk, which was not tried.

**A statement that gets its node killed for lack of memory.** A watcher killed any node that passed 300 MiB, and three statements each asked for 800 MB through another node. Each time only the leader was killed. The statement got 40001 at the next, and no other node passed 100 MiB.

**A crowd of 1,000 clients of `pgbench -M prepared`.** Twelve runs shared one or two busy cores with their three nodes, two of them during a move and two during a split. Nine ended with no failure. Three were stopped after a minute, and
transactions were still going through. pgbench prepares each statement with a blocking call, so one wait there holds up all clients of that thread.

**The lock that a transaction prolongs.** An old script could not tell, since it killed a leader other than the home's, and all keys are now locked at the home. With the home's leader killed, another session got all 24 keys and none of their former holders committed, in three runs.

**Clock jumps and idempotency keys.** That script is silent for its 16 minutes. It passed.
