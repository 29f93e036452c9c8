# The allocator

**Problem.** A node that has gone idle must give memory back, RocksDB's included, though no thread of it
allocates any more.

**Choice.** jemalloc, standing in for `malloc` too, with a background thread that returns freed pages
after a second (`node/src/memory/heap.rs`). mimalloc was not tried. The options were first in `.cargo/config.toml`, which `cargo install`
does not read from a git URL. A busy node keeps freed pages for longer: see [huge pages](huge-pages.md).

**Measured** with `rookery-bench tenants` (9,000 tenants of 100 rows, three nodes of 32 threads), idle:

| | resident KiB a tenant | above an empty node |
| --- | --- | --- |
| after the load | 17.5 to 17.9 | 14.2 to 14.4 |
| the same with `tcache_max:4096,narenas:4` | 16.9 to 17.5 | 13.4 to 14.1 |
| after a restart | 9.7 to 11.2 | 6.3 to 7.8 |

**A wrong guess.** Idle threads' caches were suspected of the gap between a loaded node and a restarted
one. Shrinking them gained about 3%, so that was not kept, and the gap is still unexplained.
