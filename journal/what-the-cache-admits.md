# What the store's cache admits

**Problem.** Loading ten million rows in one transaction must take under 1 GiB of extra memory a node,
and a node's cache may be far larger than that (40% of its memory). Publishing staged rows and building
an index each scan everything once, and RocksDB caches whatever is read. Never caching scans would be
no better: a short range that is read often would go to the disk for ever.

**Choice.** Scans may add a fixed number of bytes to the cache in each 100 ms; reads of one key always may.
What is scanned often gets in soon, and a single pass leaves little behind.

Peak resident memory of the three nodes of a local cluster in `pgbench -i -s 100`, one run each:

| version | peak, MB |
| --- | --- |
| 1 MiB a period, checked only when a scan starts | 3,087 to 3,436 |
| a scan that uses up the allowance goes on uncached | 687 to 968 |
| 256 KiB a period, a deleted file's blocks leave the cache, and jemalloc returns pages after 1 s, not 3 | 366 to 432 |

The load took 94 to 96 s each time, on a busy machine. The last three changes were not measured apart.

**A wrong guess.** The first version assumed that callers scan in small batches. Publishing does not.

**The price.** A table of 100 MB that is only ever scanned takes at least 40 s of scanning to be cached.
