# Archiving what commits did, and not how rows moved

Every backup was a full one, so a `DROP TABLE` cost up to a day of commits. A restore to any moment has to cross splits and failovers, leave idle tenants
asleep, share uploads among 9,000 of them, and never hold a commit up. The options below were weighed on paper; only the chosen ones were built.

## What is archived
- **Raft entries over a replica's snapshot.** The applier could replay them as they are. But it needs a second kind of backup, and ties the archive for good to the mover's commands.
- **A new backup at each handover.** Each log could then be replayed in place. But moving one family would cost a backup of 400 GB.
- **Chosen: the tenant's own writes.** A move changes no row, so it is left out, and only its layout is kept. The price is paid by a restore across a handover:
  each new partition reads every log, and floating indexes come back hashed, since nothing says where the mover put their rows.

Repeating a write does no harm. So a backup needs no exact place in the log, only one from before its snapshot at which nothing was staged. That also lets a backup go on after
a failover, from two snapshots. It continues in a new folder, since the old leader may only be paused.

## Where to cut
Commit timestamps order all dependencies, so those up to any T are a prefix. The hard part is knowing that the archive has them all, since an idle partition and a lost file look alike.
- **A watermark for each node** would make an answer depend on clocks.
- **A snapshot every second** leaves no moments during a failover, when the other partitions go on committing.
- **Chosen: resolved timestamps.** Two rounds every two seconds for a busy split tenant, and none for a whole one. One proves every earlier T too.

## Who uploads
A replicated cursor would cost a log entry for each upload. Instead any replica uploads what it has not heard to be archived, and readers drop what they see twice.
A file for each tenant every two seconds would be some 130 million requests a day for 3,000 active tenants. One for each node is 3.5 million on 80, and sorting every two minutes adds about 6 million.

## What it costs
Quick builds on a busy machine: three nodes of two cores, 520 shops at 3,000 tps, a round trip of 1 ms, and MinIO on loopback.

| µs of CPU a transaction, in turn | | | |
| --- | --- | --- | --- |
| without | 891 | 933 | 862 |
| with | 881 | 916 | 1,031 |

The machine's noise hides the difference, and the last run is 20% worse. So a run of 125 s, with one sorting in it, was profiled: 0.5% of 17,784 stacks had a frame of the archive or its
HTTP client. Stacks that did not unwind would make that too low. The archive grew by about 130 bytes a payment.

The shipped build was profiled again with all of Larkspur's 9,000 tenants, at 4,000 tps (`scripts/archive-cost`): 1.0% of 12,161 stacks. Another 23% were cut short
by frames of over 32 KiB, in sessions and statements. MinIO counted 1.5 writes a second, about 1,500 more at a sorting, and no reads between sortings. Nothing there was worth cutting.
With 64 KiB of each stack, none was cut short. That run had 1,500 tenants and a directory, and gave 0.2% of 6,303.

A cluster that was killed under load lacked its last 1.3 s. With no schedule, the archiver waits on no timer.

## What failed
- Sorting kept only a tenant's latest resolved timestamp, which "serves for all before it". After a lost cluster, that is just the one whose entries never arrived.
- A move to another cell replaced all three replicas between two uploads. A leader that is to be removed now waits for the archive.
- Closing a timestamp waited for commits that the leader had inherited, and that nobody had been asked to settle.
- After a restart, each replica with entries was woken once. If that election failed, a partition that had been merged away never woke again.
- Turning the archive on copied every unchanged database again. Its backup is now given a place in the log instead.

## Rewinding
Swapping partitions under one tenant id would have left gateways with plans and commit tokens of the other state. So a rewind makes a new tenant, and sessions end as after a drop.
The URL holds the old id. A fleet-wide alias would need every mirror to hear of it before the record. So the record carries it, as a verifier that no password fits, since its shape is sealed.

## Removing the archives of former states
Nothing pruned a tenant that had been dropped or rewound, since pruning follows a backup and such a tenant gets none.
- **Sweep the folders that no directory knows.** It needs no record. But a directory can lose commits, and a tenant that changes cells can be missed in both, so absence would erase a last copy.
- **Chosen: the purge writes a row**, and the directory removes the archive once that is older than the retention. The backups stay, as the release promised.

A rewound database prunes its former states' backups with its own. The plain rule, old and with `--keep` later ones, was not enough. A database that had been idle has one old backup,
and each rewind adds a new one. So whoever tried seven moments in a row would have lost them all. The rewind itself must be old too.
