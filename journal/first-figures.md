# First figures beside PostgreSQL

**Setting.** `rookery-bench race --trial-seconds 0`, at 4a740fa. Rookery is three nodes behind their one address, with
default settings. The peer is PostgreSQL 15 with two standbys and quorum commit, direct and behind PgBouncer.
All three copies share 8 cores, the client has 4 others, a flush takes 2 ms, and the data is on tmpfs. The machine's other cores were
busy. Each side ran three times in turn, for 5 s (TPC-C: 8 s), with the same number of clients and not its best. Runs that
short pay for little compaction or vacuum, so these figures orient, and `make bench` is what must decide. Every answer was checked.

Each cell is the median tps, the worst, and the servers' CPU for a commit.

| workload | clients | Rookery | PostgreSQL | PgBouncer | Rookery over direct |
| --- | --- | --- | --- | --- | --- |
| select-only, scale 100 | 128 | 60,033; 44,832; 109 µs | 192,497; 163,804; 41 µs | 103,250; 94,253; 65 µs | **0.31** |
| simple-update | 128 | 14,547; 14,273; 421 µs | 14,502; 14,436; 321 µs | 13,532; 13,100; 408 µs | 1.00 |
| tpcb-like | 128 | 10,024; 9,500; 644 µs | 8,948; 8,555; 502 µs | 8,452; 8,270; 586 µs | 1.12 |
| tpcb-like, scale 1 | 16 | 1,414; 1,276; 1,730 µs | 206; 204; 1,565 µs | 201; 200; 1,760 µs | 6.9 |
| TPC-C, 16 warehouses | 32 | 2,048; 2,048; 2,917 µs | 2,368; 2,365; 1,838 µs | 2,123; 2,119; 2,703 µs | 0.86 |

Rookery retried no TPC-C transaction, and PostgreSQL 15%. In an open loop at 70% of PostgreSQL's rate, Rookery's p99 was 59, 67
and 43 ms, and PostgreSQL's 44, 43 and 44. Loading and checking scale 100 took 85 s against 10 s, and TPC-C's load 73 s against 22 s.

PgBouncer pools whole sessions here, so that clients keep their prepared statements. It is quicker that way than when it pools transactions.

**select-only is under half the direct peer's speed,** and 0.58 of PgBouncer's. The causes that we know:

- *Two of three statements cross between nodes,* as all of PgBouncer's do. That is the price of one address.
- *A round of confirmation for each read.* It is gone for those two (`witnesses.md`).
- *One mutex.* Much relieved (`the-leaders-mutex.md`, which also has two attempts on the scheduler that failed).
- *A cold cache.* A load leaves nothing in ours, and each miss is handed to another thread. The three runs rose from 44,832
  to 60,033 to 86,717 as it warmed. Reading on the task's own thread was tried (b79cb1b), gained too little, and was removed (c26585d).

Warm, it is at 0.42 of direct and 0.81 of PgBouncer. The gap is not closed. The next thing to try is threads that own their connections.

## 9,000 tenants on three nodes
`rookery-bench tenants`, at 4a740fa, while the tests ran beside it. Creating one took 12.5 ms at p99, and 14.4 ms for the last
thousand. Connecting to a sleeping tenant and a first query took 14.3 ms at p99, and 11.7 ms after a restart; an earlier run on a far busier
machine gave 20.6 and 19.9 ms.

| after the load | share of a core | KiB a tenant, all counted | above an empty node |
| --- | --- | --- | --- |
| the first 30 s, which include its last flush | 3.7 to 5.1% | 17.6 to 18.8 | 13.6 to 14.7 |
| from then to 80 s, when replicas have left memory | 0.8 to 1.8% | 12.6 to 13.4 | 8.6 to 9.3 |
