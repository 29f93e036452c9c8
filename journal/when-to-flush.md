# When to flush the store

**Problem.** `rookery-bench scatter` spreads one load over many tenants. With 6,000 a commit cost 876 µs of
CPU, against 403 µs with one, and 22% of a node's time went to compaction, though the fleet logged only about
a megabyte a second.

**Cause.** The store was flushed every five seconds, so that the log could be truncated. Each small file
had keys of every busy tenant, so every fourth made RocksDB rewrite the whole level beneath.

**Options.** Flushing only when the memtable is full would leave up to 128 MiB of log to replay after a
crash, against a promise of commits within 3 s, and would keep an idle node's memory. A fixed minute would
leave tests and the simulator, whose stores are tiny, with almost no truncations to go wrong.

**Choice.** The interval grows with what the written partitions hold, from 5 s to a minute, since that is
what a compaction would rewrite. 24 MiB of log, or five quiet seconds, end it early (`multiraft/src/checkpoint.rs`).

**Measured** once each, on 8 cores of a very busy machine, with the data in memory and a 2 ms flush:

| | 1 tenant | 6,000 tenants |
| --- | --- | --- |
| every 5 s | 8,063 tps, 403 µs | 5,568 tps, 876 µs |
| by size | 6,336 tps, 370 µs | 5,821 tps, 680 µs |

The rates say more about the machine than about the change. The runs lasted 14 s, so the second may
simply have held no compaction: they come a quarter as often at this rate, and not never.

**What is left.** With thousands of tenants each commit is its own append, its own record in the log and its
own state in the store, and the one task that drives all replicas took 18% of a node.
