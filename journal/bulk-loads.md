# Bulk loads

**Problem.** Loads were three to eight times slower than PostgreSQL's. `rookery-bench load` times six shapes of load on both.
A row took the leader's mutex twice, a lookup in the store, a place in a tree and several allocations, all on one thread, which
then stood still while each 8 MiB was logged and applied. [benchmark-runs.md](benchmark-runs.md) has the final figures.

The steps below were timed once or twice each on otherwise idle virtual machines of 8 cores, which the client shared, with
3 million rows. Runs there differ by a fifth. Each cell is seconds.

| | plain | keyed | shuffled | `pgbench -i`, 3 and 10 million |
| --- | --- | --- | --- | --- |
| before | 7.9 | 10.9 | | 15.8 |
| batches, and staging that does not wait | 2.6 | 2.4 | | 5.2 |
| parsing on other threads, and loads that give way | 2.4 to 3.3 | 2.2 to 3.0 | 19.0 | 5.6; 25 |
| keys checked in batches, the stamp moved, a small first level | 3.0 to 4.0 | 2.9 to 3.3 | 8.1 | 15 to 17 |
| PostgreSQL | 4.2 | 6.2 | 10.2 | 3.5; 11.5 |

**Batches.** COPY, a long `INSERT` and an index build hand the transaction 2,048 rows at a time (`kv/src/packed.rs`). It sorts
them, takes their locks at one go, and finds with one scan that their range is empty. If it is not, other threads look for each key.
On any doubt it declines, and the rows go in one by one, so errors and waits are what they were. A range lock for each batch
would be simpler, but two small loads with interleaved keys would deadlock, as they do not in PostgreSQL.

**Staging does not wait** (`transaction/src/writing/staging.rs`). Up to 8 MiB is on its way through the log while the next rows are made, and
only a read of the same index waits for it. Rows beyond all that was staged skip the buffer.

**Parsing on other threads** (`sql/src/copy/parse.rs`) was built on a profile from a busy machine, where parsing was half of the
leader's task. On 8 idle cores it gained nothing that we could measure: three replicas' memtables and compactions fill them. With 12
cores of a shared machine, 2 million keyed rows took 2.28, 2.35 and 2.30 s against 2.88, 2.33 and 2.87, so it is kept. Among neighbours it is off, as is reading a scan ahead.

**Compaction was the larger half.** A flushed file held the stamp, under the empty key, and the replica's state, after its rows.
So it overlapped everything loaded before, and each compaction rewrote the whole level beneath. With nodes of 384 MiB,
3 GiB of rows took up to 6.6 GiB of disk, and RocksDB slowed every tenant's writes. With pgbench's rows, which compress well,
compaction took 60% of all the processor time. Three things changed:

- The stamp is the last key, so a lone load's files overlap only the end of the level.
- The first level holds at most 96 MiB, which bounds the harm when other tenants write too.
- A load waits while eight flushed files are uncompacted, long before RocksDB would slow everybody at twenty.

The second makes loads of a few hundred megabytes *slower* (the table's fourth row), since they now meet a compaction that they used to
leave for later. Ten million rows went from 186 s of processor time to about 100.

**A bug that the profile found.** To learn whether an entry was a commit, the driver decoded it as one. A staged entry's run id was taken
for the length of a list, and all 256 KiB were read as numbers, on each replica, twice: 6% of a load, in the task that all tenants wait for.

**Not built.**

- *Ingesting sorted files* would spare the memtable. But the file that holds the end of the rows also holds the state, so every
  new file would land in the top level and be compacted once anyway, and each ingestion stops all writers for a sync.
- *Appending without a copy.* Rows for an index that has some are still staged and then copied, and the tenant's other commits wait for
  the copy. Staging in place, behind a hidden range, would lose another's rows if a wounded transaction's range were erased late.
- *Batches in a split tenant.* Its rows are still posted and locked one by one.

**What it costs.** Where we are quicker than PostgreSQL, it is by using more cores: all three replicas build their own files, where its
standbys only copy pages. A load takes 1.4 to 4.6 times its processor time.

**`pgbench -i` is still slower,** by half. It adds the primary key after the COPY, and that rewrites every row here, where PostgreSQL sorts
the keys alone. Batches, less compaction and reading the scan ahead (`transaction/src/reading/ahead.rs`, not measured apart) took it from 22.9 s to 10.3, against 6.9.

## Loads with indexes
**Problem.** With a second index, a load of narrow rows made 10 MB/s. Two things each filled a core. The leader's task gave every entry its own lock, place in a tree and allocations. And each node's one compaction thread wrote
900 MB to store 356, since a file with the end of one index and the start of the next overlaps all that the later one has at the levels beneath.

- **Entries go in batches too** (`sql/src/write/bulk.rs`). One that ends with a new row's key is known to be absent, so it is not looked for, and goes to the log unbuffered in any order (STAGE-3).
- **A large partition's files end with their indexes** (`storage/src/durable/store/edges.rs`).

Quick builds on 8 quiet cores, with the data on tmpfs, three runs of each in turn. We did not time the two changes apart, but for one run on a noisy machine in which the batches alone showed no gain.

| | before | after | PostgreSQL |
| --- | --- | --- | --- |
| `copies`, 495 MB narrow: MB/s; CPU s a GB | 10 to 11; 457 to 505 | 20; 361 to 376 | |
| `copies`, 1,500 MB wide | 40 to 41; 153 to 157 | 53 to 56; 115 to 125 | |
| `load`, 4 million rows, `indexed`: s; CPU s | 26.0 to 26.8; 137 to 144 | 13.9 to 14.7; 107 to 113 | 19.1 to 22.3; 36 to 43 |
| `keyed` | 12.5 to 12.6; 73 to 79 | 10.7 to 13.1; 67 to 74 | 8.5 to 10.4; 17 to 20 |

So with an index it is 1.3 to 1.5 times PostgreSQL's rate, and without one still below it. We had expected the files' edges to halve what compactions write. All that the nodes wrote fell by only 7 to 9%.

| not taken | |
| --- | --- |
| zstd at every level but the first, so that files move down as they are | One noisy run, before files had edges: 730 MB compacted in place of 900. Every later update would pay for it |
| staged entries straight into sorted files | It would spare the memtable, the flush and the compactions, over half of the profile. But a flush may then keep a state whose rows are in an unfinished file, and views would lack them |
| the leader's files, sent as a restore's are | One node's work in place of three. Files cannot yet be laid over a partition that is in use |

Indexes on expressions, GIN, exclusion and deferrable ones, foreign keys, and a split tenant's indexes that are not unique still go row by row.
