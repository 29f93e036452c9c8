# Reading a tenant's commits in order

**Problem.** A restore across a split replayed the partitions' logs one after another. A floating row may be deleted at one partition and put at another, so it first collected every deleted floating key
in memory, and [gave up at 1 GiB](bugs/busy-database-was-not-restored-after-a-split.md). A mover that replays a log, and a change stream, need more than the end state: each commit whole, in a serial order.

**Decision.** One reader, in the crate `commits`, which knows no archive. It merges the logs by timestamp, and its rules are at the top of `lib.rs`.

## Sorting logs that are not in order
A decision is logged when its partition hears of it, which may be hours after later commits. A section's head has only its greatest timestamp. All but the last of these were weighed on paper.

| option | |
| --- | --- |
| a merge with a window | No window is wide enough, and all that follows a late decision waits in memory. |
| cut by resolved timestamps | A busy tenant has one every two seconds, but none while a partition is down, which is just when decisions are late. |
| the least timestamp in each head | Earlier archives lack it, and a live log has no heads. |
| an external sort | It needs a disk as large as the log, at each new partition. |
| **survey, then read pages as they fall due** | The logs are read twice, as they were before. A full buffer drops its latest records, and reads them again. |

In the unit test, with one decision in a thousand at the far end of its log, four logs are read at most 2.1 times, whether they have 2,000 commits or 40,000. Beyond 32 logs, the pages no longer all fit, and readings grow
in place of memory. The archive is now fetched in ranges of up to 4 MiB, since one whole file for each log would have been up to 48 MiB times the partitions.

## Where timestamps give no order
The plan was to merge by timestamp, with each commit's deletes first. That is wrong in four places.

1. **Within a large commit.** A row that is put at A, deleted there and put at B leaves the same two logs as one that went the other way, but for which part *ends* with the delete. Staged runs keep all three writes.
2. **Just after a backup.** Each log is taken up at a place of its own, so A's delete may be replayed while B's put is only in the backup. With a large transaction open at A, the places can be hours apart.
   I tried to derive the snapshot's timestamp from the manifest's revisions. That fails for a backup that went on after a failover, which has two snapshots and records neither.
3. **Commits with no timestamp,** of transactions that were open across the upgrade to format 6.
4. **A key that was [put anew](bugs/key-was-put-anew-before-its-delete.md) without asking its former partition.** That was a bug, and archives up to format 11 may have it. The former replay was immune, so a plain merge would have begun to lose rows.

All four are one case: several partitions' writes, each in its own order, with none between them. The reader gives such a lot as one commit, and goes through it twice. First it gives the floating deletes, and notes each partition's last of each key.
Then it gives what came after those. A commit that staged nothing needs no notes, since an entry has one write for each key. A restore from a backup before format 12 takes each epoch as one such commit.

The notes can be as large as the commit, so the caller keeps them.
- **Several passes, each over a slice of the keys,** need nothing but memory. They are quadratic: 110 passes for a delete of 100 million rows with three indexes.
- **Rows in a scratch index** would have to be removed after every failure.
- **Chosen: the writes of a transaction that never commits.** It stages them once they are many, and they go with it or with its leader. A long key is kept as its checksum.

## Upgrading in mid-restore
A restore counts its batches, and passes over those that are committed. Across a move the batches are now others, and a build that believed the other's count would finish without some rows. So the new count has its own record, and
starts over on whatever an earlier build has loaded, which repeating every write makes harmless. It also leaves the former record unreadable, so that an earlier build waits to be replaced.

## A backup after each split or merge
[It was rejected](archiving-the-log.md) for each handover, since moving one family would cost a whole backup. Now the schedule does not count a backup whose partitions are not the tenant's, so a new cut among the same ones still costs none.
It needs no record. It spares later restores the reading of every log at every partition, and lets floating tables come back where they were. No answer depends on it.

## Figures
Three nodes of 256 MiB on four cores of a starved machine, in a quick build, one run each. The tenant is split in two after its backup, and each commit then inserts 100 narrow rows with four indexes and deletes 99.
The later backups were removed. Memory is the largest node's anonymous pages, before the restore and at its peak.

| backup's format | commits | keys deleted | CPU seconds, all nodes | memory, MiB |
| --- | --- | --- | --- | --- |
| 12 | 830 | 0.4 million | 1.9 | 55 to 57 |
| 12 | 8,300 | 4.1 million | 18 | 94 to 123 |
| 12 | 28,000 | 13.9 million | 68 | 114 to 165 |
| 11, written by 0.2.0 | 8,300 | 4.1 million | 80 | 19 to 95, after a restart |

So an earlier format's replay costs about four times as much, for its notes. A restore was also begun by 0.2.0, went on under this build, waited under 0.2.0, and ended whole under this one.

Each partition of the new tenant still reads every log. One reader that feeds them all would spare that, and needs a new message.
