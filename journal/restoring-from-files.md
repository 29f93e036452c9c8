# Restoring from files

**Problem.** A restore made 22 to 33 MB/s, at 80 to 160 CPU seconds a GB. Each 256 KiB was a transaction, with a round trip and a flush, and its rows passed three logs, three memtables and their compactions.
Writing the same rows once into sorted files takes about 10 s a GB.

| option | |
| --- | --- |
| more commits in flight | One thread applies a partition's rows, and the memtables and compactions stay |
| backups that are the store's files | Their keys begin with the partition's id, which a restore changes |
| groups that are born from files | The directory founds a tenant's home before it records the tenant, and the tenant's id is the home's. A failed birth could never be tried again under that id |
| **files sent ahead, and one entry that adopts them** | Groups are founded as ever, and an attempt can be repeated |

## A replica that lacks the files
The entry is in the log, and the files are not. So a follower that was down, or is back on an old disk, meets an entry that it cannot apply.
- *Erase it, and send a snapshot.* Our first idea, and wrong. It may have acknowledged later entries, which the other follower lacks, and those would be left on one disk.
- *Put the files in the log,* as CockroachDB does. They would be written twice more, ahead of every tenant's commits.
- **It keeps its log, and copies a sibling's files** at any later entry that its log has (LOAD-3, FILES-3). Raft is not involved.

The files are flushed on a majority before the entry is proposed (LOAD-1), as a tree with a route of another kind. Terms decide when they can be given up (LOAD-2), so there is no timer.

Chunks that hold anything but tables' and indexes' rows go as commits afterwards, and the entry lists them. So the leader's caches of the catalog and of sequences never miss a write.

## Backups
They read 512 rows at a time, first in vain from memory and then on another thread, and packed one chunk at a time. A read now takes what the copy throttle allows, up to 2 MiB, and three chunks are packed at once. They are still written in turn.
We thought that several readers would need a bookmark each. They do not, if each takes the next 512 KiB and the parts are joined in order. The keys to divide at are found by bisecting RocksDB's estimates of sizes
(`storage/src/durable/store/bisection.rs`), and a wrong guess only wastes the later parts. There are as many readers as the throttle's burst has such parts, so a busy node still has one.

An upload was cut off after 30 s however well it went. `object_store` gives no sign of an upload's progress, and its timeout for reads also runs during one. So large uploads have a client without timeouts, the kernel's limit of 30 s
on bytes that are not acknowledged, and a deadline by their size.

## What it gained
With 947 MB of wide rows, in [this setting](replicas-as-files.md#what-it-gained), and one run each. Files were not yet sent ahead, and there were three writers.

| MB/s; CPU s a GB | before | after |
| --- | --- | --- |
| restore | 22; 161 | 135; 21 |
| backup | 89; 19 | 176; 21 |

That backup also wrote four chunks at once, which we gave up: two stories of failovers rely on their order. The code as it is ran once, on a machine with three times as many runnable threads as cores, and with no run from before beside it:

| MB/s; CPU s a GB | 1,500 MB, wide | 495 MB, narrow |
| --- | --- | --- |
| restore | 61; 32 | 92; 45 |
| backup | 71; 23 | 40; 47 |

That fall was the machine. On 8 quiet cores, with quick builds and the data on tmpfs, three runs of each in turn gave:

| MB/s | 1,500 MB, wide | 495 MB, narrow |
| --- | --- | --- |
| backup, one reader | 144 to 151 | 48 to 53 |
| backup, four | 183 to 208 | 103 to 110 |
| restore, beside the first; beside the second | 211 to 230; 208 to 220 | 112 to 118; 103 to 106 |

**So narrow rows are at half of 200 MB/s.** Their restore keeps its four writers busy, and is a tenth slower from the new backups. We do not know why. The new limits on uploads were not tried against a slow bucket.

## What stands in the way
- The files are lost with their leader, and the restore of that partition begins again.
- If one follower cannot take the files, the rows go as commits, and the replicas that did take them keep them until the next term.
- A replay across a split, or of floating rows, looks at each row of its backup, and so commits them.
- `COPY` could use the same entry, if files could be laid over a partition that is in use. Its profile is flat: of 150 CPU seconds for six million narrow rows on three nodes, compactions took 28%, flushes 10%, applying and parsing 23%, and the workers 26%.
