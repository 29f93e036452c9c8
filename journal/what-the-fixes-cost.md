# What the fixes since 371472b cost

A right answer outranks a quick one, so every fix was kept whatever it cost. This has the larger costs. Each [bug's file](README.md) has its own.

## Speed
371472b and f7406d8 ran in turn on an otherwise idle machine of 32 cores, with a round trip of 1 ms and a flush of 2 ms:

    rookery-bench race --dir /dev/shm/race --sides rookery --workloads select-only,simple-update,tpcb-like,tpcc --runs 1 --seconds 15 --trial-seconds 0

| workload | clients | tps at 371472b, three runs | at f7406d8, two runs | CPU for a commit, µs, at 371472b | at f7406d8 |
| --- | --- | --- | --- | --- | --- |
| select-only | 128 | 30,991, 31,078, 29,986 | 30,150, 29,271 | 149, 151, 169 | 161, 173 |
| simple-update | 128 | 6,485, 6,398, 6,421 | 6,139, 6,311 | 584, 609, 596 | 714, 650 |
| tpcb-like | 128 | 4,733, 4,739, 4,828 | 4,747, 4,724 | 954, 941, 890 | 992, 972 |
| TPC-C | 32 | 570, 515, 539 | 489, 499 | 3,593, 4,593, 4,026 | 4,203, 4,443 |

That is 0 to 4% less for pgbench, 8% less for TPC-C, and 4 to 14% more CPU. The number of clients was fixed, so the cores were not full, and the peaks may have fallen by as much as the CPU rose.
The third run of f7406d8 was cut off by a limit of 400 s, where the others took from 354 to 391 s. **The fixes of format 4 came later, and are not in these figures.**

What is slower only in certain work, and was not measured unless it says so:
- A write outside a block holds its locks for one more round trip, [if its session has a `statement_timeout`](bug-lone-write-heeded-no-timeout.md). `ROLLBACK TO` [takes one or two](bug-undone-locks-stayed.md).
- `SKIP LOCKED` [reads its search again](bug-skip-locked-phantoms.md) for later statements and the commit. In one trial, producers made about half as many jobs.
- A move that falls behind [delays all its tenant's writers](bug-split-never-ended.md) until it ends, also [in its first copy](bug-bulk-copy-chased-new-rows.md). Large rows go [a megabyte at a time](bug-move-held-whole-rows.md).
- A bulk write beside a locking cursor [writes its before-images to disk](bug-cursor-read-ahead-of-a-bulk-write.md). Under savepoints, locks [can take twice the memory](bug-span-outlasted-a-rollback.md).
- A `WITH` query that is named twice [gets no conditions from outside](bug-with-twice.md). The groups of a regular expression [are found more slowly](bug-regular-expressions-matched-other-text.md).
- Each change by an operator takes [a round trip](bug-abandoned-orders.md) and [two flushes](bug-audit-log-was-not-flushed.md) more.

## Availability
| when | what now happens |
| --- | --- |
| a power cut takes one disk, or one disk is old and another machine restarts | the partitions [wait for `fleet forget`](bug-empty-disk-beside-a-snapshot.md); mere kills need no command |
| a cluster is started on copies of its disks | it [waits for `fleet forget`](bug-two-old-disks.md), unless its machines prove the copies current |
| a node has another cluster's disk | it [stays away](bug-cluster-has-no-identity.md) until somebody acts |
| a disk is damaged | it is rebuilt only [once its peers have read their stores](bug-rot-empties-the-cluster.md) |
| a partition has no leader | retiring a password, suspending and resuming [get 503](bug-cut-off-node-accepts-a-retired-password.md) |
| the root or a node's directory is down | an issued token [opens only that node's status and metrics](bug-revoked-token-read-at-a-cut-off-node.md); the token of `rookery init` and SQL go on |
| no node of any other cell answers | in the root's cell too, [issued tokens get 503](bug-former-root-obeyed-a-revoked-token.md), and so do changes of tokens, quotas and suspensions; the token of `rookery init` and SQL go on |
| any cell's directory is down | in all cells, [changes with an issued token get 503](bug-revoked-token-dropped-a-database.md); its reads, the token of `rookery init` and SQL go on |
| several forgotten cells come back at once | they are [listed one at a time](bug-two-cells-returned-at-once.md); one that fails in its turn keeps the others waiting for 10 s, or up to 11 minutes after many turns have failed |
| a commit takes over 3 s, or a leader does not answer in that time | a resize takes those 3 s, and a customer's shrinking [gets 503](bug-resize-waited-for-a-stuck-commit.md), also for a partition that a merge has just emptied; if another call overtakes it, it [may stand all the same](bug-shrinking-undid-a-later-resize.md) |
| another cell's directory is down | a database that has lost two disks [waits](bug-salvage-passes-a-silent-cell.md) |
| two calls change one database at once | the earlier [may get 503](bug-late-call-overtakes.md); the command sends it again |
| one replica's disk is down to its reserve | its partitions' [growth gets 53100](bug-one-tenant-fills-the-disks.md), and up to 2 GiB of a large disk cannot hold rows |
| all of a cell's machines reboot at once, or it is upgraded from format 1 or 2 | every database is backed up anew, and [the earlier backups stay](bug-copy-removes-its-originals-backups.md) until `fleet backups --adopt` |
| a transaction waits behind one that idles | some waits that used to end well [now end in 40001](bug-idle-writer-holds-what-it-searched.md), after 15 to 60 s |
| a node with a long reader is told to stop | it [takes 1 to 2 s longer](bug-stopping-node-lost-a-short-reader.md) |
| temporary files have no room | a locking cursor [can get 54000](bug-cursor-read-ahead-of-a-bulk-write.md) after a write of over 128 MiB |
| a panic may have broken what tenants share | [the node ends](bug-panics-outside-the-guard.md), where it used to go on |

## Formats
There are three new ones, 2 to 4. This build reads the disks and backups of all earlier ones, but works beside no earlier build: **the upgrade stops the whole fleet, and there is no way back** but a backup.
Indexes whose expressions may have changed their meaning [are built again](bug-stale-indexes.md) at their table's first write. [docs/formats.md](../docs/formats.md) has the steps.
