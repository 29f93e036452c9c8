# Large replicas as files

**Problem.** A snapshot was rows: the leader scanned them, sent them uncompressed with one chunk in flight, and the taker sorted them into files again. That made 69 MB/s with wide rows and 20 with narrow ones,
at 17 and 88 CPU seconds a GB. `pg_basebackup` makes 326 and 138, at 3.6 and 8. A snapshot began again whenever its leader changed, and erasing a replica took a compaction.
Sending a store's own files costs about a second a GB, but in one shared tree no file is one partition's.

## Where a large partition's files lie
| option | |
| --- | --- |
| a RocksDB for each | The plan at first. Each would have its own sequence numbers, flushes, stamp against the log, stalls, damage and scrubbing. A snapshot of the store would be several, and the shared batch of small applications too. The log's cut and the checks of an old pair (P1, P2) would need a vector |
| one tree, with files cut at each partition | Thousands of tiny files, and flushed files span all anyway |
| **a column family for each, flushed atomically** | One sequence, cache, pool of threads and budget of memtables. `Store` keeps its promise word for word, so nothing above it learned about crashes anew |

We had expected crash safety across several stores to be the hard part. With `atomic_flush` there is still one prefix of whole batches, and what is left is to make a change of files *be* a batch. So a tree counts only
by a row in the default tree, its route (`storage/src/durable/store/trees.rs`, TREE-1 to TREE-4). The simulator's twin of an adoption is then exact: one batch that deletes a range and puts rows.

Traps that we found by reading RocksDB:
- `Flush()` flushes only the default family, even with `atomic_flush`, and a list of handles can miss a family that is added meanwhile. An empty list means all.
- Its own export flushes that one family, and so would break the prefix. We flush all, and link the live files ourselves.
- An empty memtable already counts its filter, so a fixed budget with a hundred families would flush for ever. The budget grows by that much with each.
- *Missed by reading, and found by an independent test:* a file holds its deleted ranges whole, and only the manifest's bounds cut them. The C interface passes no bounds, so RocksDB worked wider ones out. After a `TRUNCATE` beside
  an open snapshot the files of a level overlapped, the import said "corruption", and the healthy sender, which checked in the same way, gave its store up. Our random test had only short ranges. A few lines of C++ now
  carry the bounds (TREE-5), and a sender checks files one by one.
- An import opens its files while all writers wait, and syncs its manifest before the directory that it has linked into. Files are twice as large in such a tree, and we sync the directory just after.

**The price** of flushing together: a busy tree makes every other one that has been written flush a small file. Their first level is therefore a third as large, and their number is bounded.

## Giving a partition its tree while it serves
| option | |
| --- | --- |
| write to both trees, and ingest the old rows beneath | Needs `allow_ingest_behind`, under which deletions are never dropped |
| copy one snapshot, and replay a journal | The journal of an hour's copy has no bound |
| **slices, behind a moving boundary** | Only the writes that one slice has missed are kept |

We began with a threshold of 1 GB. But a slice gains on a bulk load only if that is held up, and a tenant that is loaded or filled first would be written twice. So the first 32 partitions get a tree at one memtable's size, when it takes
1.0 to 1.6 s (six replicas, beside four `COPY`s).

## The copy
It is not in the state machine. The host says what it wants, a task fetches files by calls, and the host checks what they hold (FILES-1, FILES-2).
- **From any voter.** The files are at whatever entry their store was, so the follower makes the leader's offer over to that. Our first rule was "any later entry". That is wrong: an entry of an earlier term may have been committed by
  the offering leader's successor, and the leader would be told of an index beyond its log.
- **Resumed by content.** A file's name is a hash of its last 16 KiB, which hold RocksDB's session and file number. Two replicas' trees differ, so losing the sender for good loses the progress. Resuming by key range
  would need one entry's state at both.
- **Verified by the taker,** block by block, so that rot does not spread. RocksDB verifies only whole databases, so each four files get a throwaway one.
- A story showed a second copy straight after the first: a new leader had cut its log beyond the files. So a taker begins with the files that its replica has.

Files can hold half of a publishing entry (APPLY-2), as a disk can after a crash. The replay mends that. Only a salvage from that very replica, before it has the next entry, could show it.

## What it gained
An early `rookery-bench copies`, on four nodes that shared eight cores of a busy machine, with a round trip of 1 ms and a flush of 2 ms. One run each, of quick builds. The rate includes the handover.

| | stored, MB | move, MB/s | CPU s a GB |
| --- | --- | --- | --- |
| 947 MB of wide rows, before | 954 | 52 | 32 |
| after | 583 | 416 | 5.9 |
| 275 MB of rows of 39 bytes, after | 161 | 282 | 7.3 |
| later, on a far busier machine: 1,500 MB of wide rows | 985 | 281 | 7.8 |
| and 495 MB of rows of 70 bytes | 364 | 192 | 11.9 |

**Loads pay for zstd.** Four `COPY`s side by side made 32 MB/s before, at 202 CPU seconds a GB, and 24 and 28 after, at 281 and 236. The single `COPY` of the later runs made 12 and 6 MB/s, and has no run from before beside it.

## What stands in the way
- Small replicas, and all in format 11, still go in chunks, with their own sorted files. That code can go when 12 is the base.
- Nothing over 1.5 GB was copied. So we do not know how long writers wait while thousands of files are imported.
- A taker that restarts begins again.
- A tree is never given back when its partition shrinks, until the replica moves.
- Any old snapshot keeps the files of a tree that was dropped, whichever partition it reads.
