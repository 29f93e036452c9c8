# Where the simulated disk meets RocksDB

**Problem.** `--disk` must cap the log and the store together, so that a compaction really delays
commits. The log has a `FileSystem` seam. RocksDB's C interface, and so the Rust crate, has no way to
supply an `Env` or a `FileSystem`.

**Seams, from reading RocksDB 11.8 and the crate.** Only the last was built.

| seam | why not |
| --- | --- |
| the rate limiter | caps the store alone: the log cannot draw from it |
| statistics, polled by the log | a flush counts its bytes only at its end, nothing slows the store, and every read pays for counters |
| a compaction filter | sees neither flushes nor compressed sizes |
| event listeners | in the C interface, but not in the crate |
| replacing libc's `fdatasync` at link time | exact, but unsafe, one per process, and blind to bytes |
| the logger callback | **chosen** |

RocksDB logs `table_file_creation`, with the size, on the thread that wrote the file, after syncing it
and before it counts, with no lock held. The callback makes that thread queue the file's bytes in
256 KiB pieces, and three flushes (file, directory, manifest), in the queues that the log stands in.
So the store cannot outrun the cap, and a commit waits for the pieces ahead of it.

**What is inexact.** A file is charged just after it is written rather than during. The few small files
written at start are not charged. The seam is the wording of a log line, so a test fails if the store's
bytes stop being charged.

**Measured.** With `fsync=2ms,iops=500,mib=100`, a small write to the log took 2.13-2.18 ms at the median
alone, and 2.62 ms while the store wrote incompressible rows as fast as it could (500 writes, two runs).
