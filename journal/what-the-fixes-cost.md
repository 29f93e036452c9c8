# What the fixes since 371472b cost

A right answer outranks a quick one, so every fix was kept whatever it cost. This has the larger costs. Each [bug's file](bugs/README.md) has its own.

## Speed
371472b and d6e1c5d ran in turn, three times each, on an otherwise idle machine of 32 cores, with a round trip of 1 ms and a flush of 2 ms:

    rookery-bench race --dir /dev/shm/race --sides rookery --workloads select-only,tpcb-like,tpcc --runs 1 --seconds 15 --trial-seconds 0

| workload | clients | tps at 371472b | at d6e1c5d | CPU for a commit, µs, at 371472b | at d6e1c5d |
| --- | --- | --- | --- | --- | --- |
| select-only | 128 | 29,231, 27,573, 27,694 | 27,141, 28,812, 24,890 | 173, 201, 196 | 207, 181, 223 |
| tpcb-like | 128 | 4,689, 4,730, 4,492 | 4,391, 4,667, 4,339 | 950, 899, 1,057 | 1,142, 981, 1,177 |
| TPC-C | 32 | 537, 546, 539 | 519, 494, 496 | 4,600, 3,999, 3,874 | 4,574, 4,530, 4,380 |

By the medians that is 2%, 6% and 8% less, for 6%, 20% and 13% more CPU. Only for TPC-C's rate do the ranges not overlap. The number of clients was fixed, so the cores were not full, and the peaks may have fallen by as much as the CPU rose.
A like comparison at f7406d8 gave 0 to 4% less for pgbench, simple-update included, and 8% less for TPC-C. The fixes after d6e1c5d change moves and the control plane, and are not in these figures.

What is slower only in certain work, and was not measured unless it says so:
- A write outside a block holds its locks for one more round trip, [if its session has a `statement_timeout`](bugs/lone-write-heeded-no-timeout.md). `ROLLBACK TO` [takes one or two](bugs/undone-locks-stayed.md).
- `SKIP LOCKED` [reads its search again](bugs/skip-locked-phantoms.md) for later statements and the commit. In one trial, producers made about half as many jobs.
- A move that falls behind [delays all its tenant's writers](bugs/split-never-ended.md) until it ends, also [in its first copy](bugs/bulk-copy-chased-new-rows.md). Large rows go [a megabyte at a time](bugs/move-held-whole-rows.md).
- A bulk write beside a locking cursor [writes its before-images to disk](bugs/cursor-read-ahead-of-a-bulk-write.md). Under savepoints, locks [can take twice the memory](bugs/span-outlasted-a-rollback.md).
- A `WITH` query that is named twice [gets no conditions from outside](bugs/with-twice.md). The groups of a regular expression [are found more slowly](bugs/regular-expressions-matched-other-text.md).
- Each change by an operator takes [a round trip](bugs/abandoned-orders.md) and [two flushes](bugs/audit-log-was-not-flushed.md) more.

## Availability
| when | what now happens |
| --- | --- |
| a power cut takes one disk, or one disk is old and another machine restarts | the partitions [wait for `fleet forget`](bugs/empty-disk-beside-a-snapshot.md); mere kills need no command |
| a cluster is started on copies of its disks | it [waits for `fleet forget`](bugs/two-old-disks.md), unless its machines prove the copies current |
| a node has another cluster's disk | it [stays away](bugs/cluster-has-no-identity.md) until somebody acts |
| a disk is damaged | it is rebuilt only [once its peers have read their stores](bugs/rot-empties-the-cluster.md) |
| a partition has no leader | retiring a password, suspending and resuming [get 503](bugs/cut-off-node-accepts-a-retired-password.md) |
| the root or a node's directory is down | an issued token [opens only that node's status and metrics](bugs/revoked-token-read-at-a-cut-off-node.md); the token of `rookery init` and SQL go on |
| no node of any other cell answers | in the root's cell too, [issued tokens get 503](bugs/former-root-obeyed-a-revoked-token.md), and so do changes of tokens, quotas and suspensions; the token of `rookery init` and SQL go on |
| any cell's directory is down | in all cells, [changes with an issued token get 503](bugs/revoked-token-dropped-a-database.md); its reads, the token of `rookery init` and SQL go on |
| several forgotten cells come back at once | they are [listed one at a time](bugs/two-cells-returned-at-once.md); one that fails in its turn keeps the others waiting for 10 s, or up to 11 minutes after many turns have failed |
| a commit takes over 3 s, or a leader does not answer in that time | a resize takes those 3 s, and a customer's shrinking [gets 503](bugs/resize-waited-for-a-stuck-commit.md), also for a partition that a merge has just emptied; if another call overtakes it, it [may stand all the same](bugs/shrinking-undid-a-later-resize.md) |
| another cell's directory is down | a database that has lost two disks [waits](bugs/salvage-passes-a-silent-cell.md) |
| two calls change one database at once | the earlier [may get 503](bugs/late-call-overtakes.md); the command sends it again |
| one replica's disk is down to its reserve | its partitions' [growth gets 53100](bugs/one-tenant-fills-the-disks.md), and up to 2 GiB of a large disk cannot hold rows |
| all of a cell's machines reboot at once, or it is upgraded from format 1 or 2 | every database is backed up anew, and [the earlier backups stay](bugs/copy-removes-its-originals-backups.md) until `fleet backups --adopt` |
| a transaction waits behind one that idles | some waits that used to end well [now end in 40001](bugs/idle-writer-holds-what-it-searched.md), after 15 to 60 s |
| a node with a long reader is told to stop | it [takes 1 to 2 s longer](bugs/stopping-node-lost-a-short-reader.md) |
| temporary files have no room | a locking cursor [can get 54000](bugs/cursor-read-ahead-of-a-bulk-write.md) after a write of over 128 MiB |
| a panic may have broken what tenants share | [the node ends](bugs/panics-outside-the-guard.md), where it used to go on |

## Formats
There are three new ones, 2 to 4. This build reads the disks and backups of all earlier ones, but works beside no earlier build: **the upgrade stops the whole fleet, and there is no way back** but a backup.
Indexes whose expressions may have changed their meaning [are built again](bugs/stale-indexes.md) at their table's first write. [docs/formats.md](../docs/formats.md) has the steps.

## Since 0.3.0
These follow from the code, and were not measured unless a figure is given. Formats 15 and 16 are new, and a fleet of 0.3.0 or 0.2.0 is upgraded node by node.

**The main job** shows no cost that can be told from the noise. 595e66c2 and 56dbfc4f, which has the fixes and none of the work on speed, ran in turn: shipped builds, nine nodes, 32 quiet EPYC cores, seeds 1201 to 1203.

| | 595e66c2 | 56dbfc4f |
| --- | --- | --- |
| µs for a transaction at 40,000 tps | 206, 179, 212 | 194, 174, and 264 while the host was taking time |
| at 60,000 | 149, 217, 220 | 229, 221, 219 |
| tenants over the limit there | 0, 30, 43 | 13, 62, 7 |
| `postings` whole, tps with 128 clients | 3,118, 2,786, 3,154 | 2,556, 3,349, 2,940 |
| `postings` as eight tenants, with 384 clients | 9,553, 9,590, 9,641 | 8,813, 8,684, 8,266 |

The last row has lost 8 to 14%, and takes 11 to 20% more processor time for a commit. The cause was not traced.

**Stores and replicas**
- A new tree waits for the flushes that are under way. A flush takes as long as it really does.
- A split's comparison reads the leader if the other follower is silent for 300 ms.
- A node with a short disk takes no backlog for 2 s after it was paused.
- A round of shredding takes one more flush and a new manifest. On a busy node it is done only when the compactions that were running have ended.
- A node that missed a restore is `up` only after its copy. An accused leader's handover ends its open transactions. Where only an accused replica, or one without its rows, can lead, the election waits 2 s.
- A start reads one more row for each replica, and the unapplied entries of those under 1 MiB. A slow scrub takes 80 ms more for each file.

**Changes of the schema**
- A change of the schema writes each entry that it locks, and each entry is four bytes longer. A reader that gave way to such a change, a `GRANT` or the first slot too, gets 40001 if it then writes.
- A cascade into a partitioned table waits for a change of any subtable. Preparing a statement with untyped parameters waits for a change of its tables.
- A writer that waits for what a migration has read is aborted in the migration's place.
- After a move, each round of a pass takes one more round trip.
- The audit reads every older table once, with a lookup for each entry and foreign key. It then locks the table once, so an open transaction that has read that table and then writes gets 40001.

**Headers and locks**
- Headers: without their shortcut, `postings` on eight nodes lost 16 to 57% of its best rate. [The one handover](headers-that-move.md) wins that back, for one or two round trips before an order's second statement.
- `SKIP LOCKED`: a worker whose table has changed reads its range again before it commits. `outbox` in four partitions makes 1.2 to 1.5 requests a commit, and made 0.8. The rates could not be told apart.
- A worker that has missed a job gets 40001 if someone has meanwhile read its rows, if a snapshot from since its search is still open, or if its changes go to a replication slot. Producers then wait up to half a second for the next searches, as in 0.2.0.
- A node that panics while a peer is silent ends up to two seconds later.
- A kind of transaction whose crossing runs often wait takes its serial lock at the home, until its leader or the layout changes. The script's split transfers made 1,472 and 1,545 commits, where one earlier run had made 2,047, on a starved machine.
- After a lone `SKIP LOCKED` statement has failed, producers wait up to half a second for the next two searches.

**Sessions and logins**
- In a transaction of a role other than the owner, each step after the first that returns rows, or has not written, waits for a round trip to a follower, unless it came through a follower.
- Each step of a transaction that was open during a leader's move first asks the successor about its login, for one more round trip, and gets 40001 if that has no leader for 5 s.
- `pg_xact_status` of a transaction that runs at another partition than the home takes one more round trip.
- pgx's connections stay behind after a move, and are forwarded.
- A request to another node is about 20 bytes longer, and takes one more allocation at each end. With names, a step reads the clock once or twice more.
- A node that stops waits up to 0.5 s longer for a session whose pool may be about to reset it.
- In a pipeline, an unprepared statement whose text is not ASCII begins a new step.

**Backups, purges and the change stream**
- Under a schedule, a restore or a rewind takes longer by one backup. A rewind is backed up twice.
- While a split database has a slot, a change of a published table that is anchored outside the home takes two more round trips, and fails while the home has no leader.
- A consumer costs one request and one small commit for each round with changes, at most 100 a second.
- A purge waits up to 15 s for the files to be rewritten. Measured on a loaded machine: 1.5 to 2.2 s, and 5.7 s just after a split. An emptied node stays `emptying` until its own are.
- A cell reads the head of its list every 10 s.
- Each section of the archive has 32 bytes more, and an HMAC at its writing and at each reading of its head. After `fleet upgrade` a cluster lists its place once, and reads each manifest.
- A round of the stream that meets changes from before format 15 for another publication reads its backlog twice. `pg_current_wal_lsn()` in a transaction block takes one more round trip.
- `fleet verify` takes its whole time when replicas differ too.

**SQL, roles and imports**
- Each field that is read from a row value has its name compared.
- A role's open reader gets 40001 when any view that it may read is replaced.
- An import checks foreign keys twice. While nobody can write, it makes one more round trip for each table, and reads both catalogs, which took 6 s for 1,000 tables on a busy machine. Its triggers stay at the source.
- A `nextval` during a leader's handover takes a commit.
