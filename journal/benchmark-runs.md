# Benchmark runs

Three sets, the newest first: the goals on a quiet machine, [runs between the releases](#runs-between-686a2d9a-and-1de146b7), and [those up to 686a2d9a](#runs-up-to-686a2d9a).

# The goals on a quiet machine
Most goals had been measured only with `quick` builds beside compilers. These runs are of `scripts/build`, on a virtual machine with 32 AMD EPYC cores that ran only benchmarks, up to three at once on disjoint cores.
[benchmarks.md](../docs/benchmarks.md) and [larkspur.md](../docs/larkspur.md) have the tables.

## 1de146b7, one run each
| | goal | found | |
| --- | --- | --- | --- |
| gain on eight nodes: TPC-C, `orm`, `postings`, `documents` | 6, 4, 3, 2 | 5.7, 3.2, 1.8, 1.3 | all missed |
| TPC-C on 24 | 16 | 9.6 | missed |
| queries over PostgreSQL's time, alone, at 20,000 and two million rows | 1.5, none over 5 | 1.58 and 1.69, one over 5 in each | missed |
| split over whole, at two million | 1 | 1.41, at worst 4.0 | missed |
| splitting 1.5 GB, to 4 and to 5 | 100 MB/s | 28 and 52 | missed |
| its p99, and its longest pause | 50 and 100 ms | 49 and 64 | met over the move; single seconds were not judged |
| 4 to 5 writes, of 1 to 4 | a third | 0.333, and 0.335 after a rest | on the line |
| an idle node of 1,000 | 0.5% of a core | 0.91% | missed |
| 1,000 nodes and 200,000 tenants lose a zone | every commit | not reached | failed |

- **Scale-out is bound by CPU.** A split commit costs 1.1 times a whole one in TPC-C, 1.7 in `orm`, 2.7 in `postings` and 3.5 in `documents`. In the last, the share that crossed rose from 11% to 21% between two runs on one layout.
- **`make scale-out` takes longer than the 13 minutes that were guessed.** TPC-C on eight nodes alone took 306 s. Time limits of 680 s and 300 s stopped `hot-postings` and the 24 nodes after their last runs, so those two have no audit.
- **A thousand nodes.** Creating tenant 20,624 got `503 node 30 does not answer; try again`, after about five minutes, and `rookery-bench cells` gave up. The run kept 25 cores busy on average, idle spell included, and 101 GB stayed free.
  At that pace 200,000 would take some 50 minutes. What took the CPU was not profiled.
- **The autopilot cannot be measured from twelve nodes at 40,000 tps on 32 cores.** They leave the simulated network three, which were 96% busy, and the round trip was 2.6 to 3.5 ms with a p99 of 8 to 10.
  It stayed on twelve, 15 of 20 windows were over the limit, and the run was void.
- **No pool of the measure could be retired** in this build, by a mistake in its client that 7bbe7c63 mends. With such pools, at 18,000 tps on three nodes, a rolling restart made 16% of the transactions late and failed none that had begun.
  After a kill and a zone's loss, over 1% were late for 2 s. After the node's return that lasted until second 12, and after the zone's until second 4.

## 7bbe7c63: void, on a crowded host
The machine's cores waited for the host's for 30 to 38% as long as they ran; in the runs above that was 1 to 12%. The simulated round trip had a p99 of 5 to 24 ms. These runs neither show nor rule out a regression. No answer was wrong.

| | found |
| --- | --- |
| the main job at 15,210 tps | four void failures, at 314 to 416 µs. PostgreSQL's turn ran out of time |
| failures at 18,000 tps, with half the pools retirable | void: 41% were late with no failure at all. The restart and the returns failed no transaction that had begun |
| a sixfold surge to 18,000, from three of four nodes | void: all 13 windows were over, those before the surge too |
| the autopilot from twelve at 20,000 tps | stopped by the time limit after eight minutes of load, **still on twelve** |
| the TPC-C neighbour's p99, ms | 1,255 with no offender, 324 and 980 beside `scanning`, 3,081 and 309 beside `flooding` |
| 1,000 clients' share of the best rate, whole and split (the goal is 80%) | `orders` 100 and 100, `stock` 94 and 100, `transfers` 74 and 100, `baskets` 48 and 31, `skew` 87 whole |
| the races, and those of 0e127a47 | no figures. Trials were shortened to 2 s, a mistake: 512 clients take longer to log in, and pgbench then prints no rate |

Not run: a split of 15 GB, and the highest rate on 6, 12 and 24 nodes.

# Runs between 686a2d9a and 1de146b7
These sections stood in docs/benchmarks.md. Their builds differ, many were `quick` ones on a busy machine, and some figures are older than 686a2d9a. Fixes since then added [6 to 20% to a commit's CPU](what-the-fixes-cost.md).

## How fast is one database, beside PostgreSQL?
    make bench

Three nodes with default settings, beside PostgreSQL 15 with two standbys and quorum commit, direct and behind PgBouncer. All three copies share 8 cores of an idle
AMD EPYC virtual machine, and the client has 8 others. **Loopback, data on tmpfs,** and a flush of 2 ms. Each side has its best number of clients, and three runs of
20 to 40 s in turn, with another workload running on other cores. Runs so short pay for less compaction and vacuum than the command's 60 s.

| workload | side | clients | median tps | worst | CPU for a commit, µs | retried |
| --- | --- | --- | --- | --- | --- | --- |
| select-only | Rookery | 512 | 89,851 | 81,187 | 78 | |
| | PostgreSQL | 128 | 127,030 | 118,845 | 63 | |
| | PgBouncer | 64 | 41,405 | 38,759 | 160 | |
| simple-update | Rookery | 512 | 15,572 | 14,649 | 468 | |
| | PostgreSQL | 128 | 11,812 | 11,635 | 515 | |
| | PgBouncer | 256 | 8,139 | 7,941 | 904 | |
| tpcb-like | Rookery | 256 | 9,298 | 8,775 | 746 | |
| | PostgreSQL | 128 | 6,914 | 6,865 | 864 | |
| | PgBouncer | 256 | 4,749 | 4,719 | 1,491 | |
| TPC-C | Rookery | 64 | 2,182 | 2,148 | 2,785 | 0.0% |
| | PostgreSQL | 32 | 1,651 | 1,622 | 3,376 | 13.4% |
| | PgBouncer | 32 | 1,292 | 1,262 | 4,758 | 13.1% |

pgbench runs at scale 100 on skewed keys, at read committed on PostgreSQL. TPC-C has 16 warehouses, and is serializable. For pgbench, PgBouncer pools
transactions, so its clients use the extended protocol, where the others use prepared statements. For TPC-C it pools sessions.

These figures are through the cluster's shared port, so two thirds of Rookery's connections were forwarded. The command now connects to the leader, where a database's name leads.
`make bench-cpu` takes these peaks and the main job's CPU at 15,000 tps. With `EARLIER=OTHER/rookery` it runs two builds in turn, and compares the median times of transactions of 4 and of 40 exchanges.

The ratios depend on the setting. [On another machine](first-figures.md), with shorter runs, PostgreSQL was level in simple-update. PgBouncer pooled sessions there,
and reached 0.54 of direct PostgreSQL in select-only and 0.93 in simple-update.

## How long are the tails?
The same command and setting: TPC-C in an open loop at about 1,155 tps, which is 70% of PostgreSQL's median. Each side's three runs are in the same order in both columns.

| side | p99, ms | p99.9, ms |
| --- | --- | --- |
| Rookery | 67, 59, 60 | 92, 85, 83 |
| PostgreSQL | 152, 420, 36 | 244, 706, 61 |
| PgBouncer | 531, 50, 182 | 755, 86, 329 |

## What does a commit across partitions cost?
    rookery local up --dir D --disk fsync=5ms
    rookery-bench commits --dir D --clients 1 --seconds 2

Twelve pinned cores of a busy virtual machine, on loopback and tmpfs. Three runs each.

| clients | median time at two partitions, over that at one |
| --- | --- |
| 1 | 1.41, 1.43, 1.68 |
| 4 | 1.05, 1.08, 1.14 |
| 16 | 1.19, 1.29, 1.61 |

## What does a crowd that reads and then writes get?
    make crowds

Transactions a second on 1,000 keys, from pgbench without retries, at a round trip of 1 ms and with flushes of 2 ms. A quick build's three nodes shared 8 cores of a
busy virtual machine with the clients. Each figure is of one run of 3 s, and repeated runs differed by up to four times.

| | whole: 8 clients | 64 | 256 | 1,000 | split: 8 | 64 | 256 | 1,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| read one table, write another | 295 | 1,908 | 5,263 | 4,917 | 298 | 1,522 | 2,777 | 2,919 |
| baskets | 386 | 1,447 | 2,316 | 1,125 | 217 | 890 | 1,090 | 755 |
| each writes what the other reads | 463 | 2,125 | 4,647 | 4,246 | 361 | 1,976 | 3,944 | 4,752 |
| one row, often a popular one | 453 | 487 | 689 | 654 | 421 | 464 | 519 | 551 |
| two rows in any order | 308 | 1,308 | 1,236 | 959 | 199 | 602 | 724 | 706 |

The aim is that 1,000 clients keep 80% of the best rate. Baskets miss it, and so do two rows on a whole tenant. Four transactions failed, all of the last kind.

## How fast are queries on grown tables?
    make bench-queries

It times 70 operations of a shop and a helpdesk on PostgreSQL, a whole and a split tenant in turn, at 20,000 and two million rows, and fails if an answer differs.
The two tenants are neighbours, so neither scans on several threads unless `BENCH=--whole` leaves the split one out.
These are geometric means at two million rows, of single runs on a busy machine of 32 cores. The shipped build was timed before [the latest changes](morsels-at-partitions.md),
and a `quick` build, which is slower, with them.

| | aim | shipped, before | `quick`, after |
| --- | --- | --- | --- |
| alone, over PostgreSQL | 1.5, none over 5 | 1.62, two over 5 | 2.00, three |
| beside a neighbour, over PostgreSQL | | 1.97, twelve over 5 | 2.40, seven |
| split over whole | 1 | 2.04, at worst 29 | 1.64, at worst 4.8 |

## Is a shop with 50,000 orders as quick as on PostgreSQL?
    make shops SHOPS="oscar pretix --shoppers 1 --checkouts 40 --kinds postgres,whole"

Median ms in SQL, at a round trip of 1 ms, on that shipped build and machine. Each is one run. The machine was far busier during PostgreSQL's run of pretix, which flatters Rookery.

| | PostgreSQL | Rookery |
| --- | --- | --- |
| Oscar, a checkout | 695 | 833 |
| Oscar, the staff's dashboard | 155 | 393 |
| pretix, a checkout | 1,469 | 972 |
| pretix, a search of orders | 480 | 1,901 |

## How fast is a bulk load?
    make bench-load

Five million rows. All three copies and the client share an idle AMD EPYC virtual machine of 8 cores, on loopback and tmpfs, with a flush of 2 ms. The build had no link-time
optimisation. Each cell is the median seconds of three runs, the worst, and the servers' processor seconds until they had gone quiet.

| shape | Rookery | PostgreSQL, two standbys |
| --- | --- | --- |
| COPY, no index | 5.3; 6.5; 39 | 5.3; 5.9; 9 |
| COPY in the order of a primary key | 5.2; 5.5; 35 | 8.8; 9.0; 18 |
| the same in ten transactions | 10.4; 10.6; 76 | 10.4; 11.0; 20 |
| with a second index | 9.6; 11.9; 57 | 19.5; 20.1; 42 |
| with its keys shuffled | 12.2; 12.6; 51 | 15.9; 16.3; 33 |
| `pgbench -i`: COPY, then primary keys | 10.3; 10.6; 67 | 6.9; 8.0; 16 |

Every shape takes more processor time than on PostgreSQL, and `pgbench -i` is slower. Loads into a split tenant, or among active neighbours, were not measured.

## What if the data is eight times the memory?
    make bench-overflow

The same machine, with a real disk: 4 GiB of documents that do not compress, on nodes of 512 MiB. For 20 minutes, 64 clients in a closed loop read or
replace one at a time, and a tenth of the documents get over half the requests. One run.

| writes a second, and as many reads | slowest write | p99.9 | most memory of a node | a node's disk, MiB |
| --- | --- | --- | --- | --- |
| 9,855 | 184 ms | 26 ms | 412 MiB | at most 5,749; 5,246 to 5,359 from the eighth minute |

Throughput is about 45% lower from the second minute to the sixth, while compaction works through the load. The kernel had memory enough to cache the files, so a miss in
Rookery's cache seldom reached the disk.

## What does it cost to spread one load over many tenants?
    make bench-tenants

The same machine, on loopback and tmpfs: 128 clients on two cores and the nodes on six. Three runs of 15 s, each on a new cluster.

| tenants | median tps | range | of one tenant's | CPU for a commit, µs |
| --- | --- | --- | --- | --- |
| 1 | 16,808 | 15,659 to 20,048 | | 241 |
| 1,000 | 12,299 | 12,268 to 15,140 | 73% | 433 |
| 9,000 | 12,194 | 11,301 to 12,499 | 73% | 427 |

## Does an offender slow its neighbours?
    scripts/neighbours OFFENDER

Three nodes of two pinned cores and 2 GiB, with `--disk fsync=2ms,iops=500,mib=100`, on an idle virtual machine of eight cores, on loopback and tmpfs. The neighbours are one TPC-C tenant at 40 tps, 20 steady
ones at 20, two that write 32 KiB ten times a second, and 100 that wake now and then. Figures are p99 in ms, in three runs of 30 s.

| offender | worst small neighbour | TPC-C neighbour | the offender's own traffic |
| --- | --- | --- | --- |
| `none` | 11, 10, 9 | 19, 15, 16 | |
| `flooding`: 50,000 tps, of 1,000 declared | 10, 10, 8 | 21, 25, 23 | 13,900 to 15,000 tps |
| `scanning`: 16 scans of a million rows | 13, 11, 13 | 38, 34, 38 | all 50 tps, p99 9 |
| `loading`: 4 updates of 250,000 rows | 25, 23, 32 | 46, 38, 32 | all, p99 54 to 73 |
| `storming`: 5,000 clients that keep reconnecting | 15, 13, 12 | 24, 23, 25 | all, p99 10 |

No neighbour was refused anything. Beside the bulk update there is little to spare. **At a round trip of 1 ms, `scanning` takes the TPC-C neighbour past the limit:** this build gave it 180, 196 and 288 ms,
and the worst steady one 22, 22 and 27, in runs of 25 s on eight of 32 cores. On a machine that is busy with other work, a TPC-C tenant can miss the limit with no offender at all
([why](orders-and-round-trips.md)). `sorting` has no current figure. For hostile statements, see [shares.md](../docs/shares.md#what-is-not-covered).

## What if idle tenants all claim their rates at once?
    scripts/neighbours claiming

The same machine. An earlier autopilot had packed the tenants from six nodes of one core onto three. Then all connected and sent their 50 tps. None was refused.

| claimants | tps | slowest transaction | all within the limit after | nodes in use at the end |
| --- | --- | --- | --- | --- |
| 100, three runs | 5,000 | 155 to 209 ms | 1 s | 3, 3, 4 |
| 400, one run of 60 s | 20,000 | 1,026 ms | 39 s | 6 |

## What does a slow node cost?
    scripts/slow-node

Six nodes on six cores of a busy machine, with a round trip of 1 ms, serve 520 tenants by name at 1,500 tps. The node that leads the directory becomes slow, and stays so for 55 s.
One run each, of a build that was not fully optimised.

| fault | found after | other tenants over the limit | its own that were not back within it in 30 s | the last was back after |
| --- | --- | --- | --- | --- |
| stopped for 40 ms in every 100 | 8.3 s | 0 of 435 | 6 of 85 | 45 s |
| 5 ms more on all that it sends | 7.1 s | 0 of 434 | 0 of 86 | 29 s |
| flushes of 18 ms and not 2 | 6.3 s | 0 of 432 | 1 of 88 | 37 s |

Most of these tenants send less than one transaction a second, so one late answer puts them over. On the twelve separate machines, a delay of 5 ms was found after 6 s.
A node that lost 40% of its processor to a real-time task was **not found** in 65 s, and 26 of its 37 tenants were not back within the limit in 30 s. Nor was one whose disk was capped at 120 operations a second, but its tenants kept the limit.

## Does packing by measured load help?
    scripts/packing overload
    scripts/packing fleet

Nodes of two cores on simulated disks, on an idle virtual machine of four or eight cores, on loopback and tmpfs. Three runs each, with an earlier autopilot, which emptied nodes sooner.

| fleet | nodes on paper | nodes as packed | worst p99, ms |
| --- | --- | --- | --- |
| `overload`: 20 tenants write 24 MiB of log a second, on disks of 40 | 3, on which all 20 time out with the autopilot and fair shares off | 13, 14, 13 | 21, 23, 27, from a minute after the load began |
| `fleet`: 3,000 of Larkspur's tenants, of which four run TPC-C and one floods | 31 by their declared rates | 3, 3, 3 | 28, 33, 38 while it packed; 22, 22, 29 at rest |

In `fleet`, the declared sizes would take 18 nodes of 500 GB. Three nodes is the fewest possible, so plain sums of measured loads do as well there; `overload` is where they fail.
When the node that led most was killed, 44 to 84 transactions were late or cut off, all within two seconds. On a busy machine the fleet swung between three and five nodes, and its TPC-C tenants passed the limit.

## How well does a node predict its disk?
    scripts/packing knee DISK

The same setting. The model is fitted on documents of 16 KiB. Three other mixes then climb in steps of 30 s until the median tenant's p99 is 50 ms; the worst tenant gets there sooner.
Each cell has the model's errors in three runs, and in brackets those of a linear one: bandwidth over the measured write amplification.

| disk | 8 KiB documents | 48 KiB documents | 24 KiB, with small commits |
| --- | --- | --- | --- |
| `fsync=2ms,iops=500,mib=30` | +10%, +18%, +11% (+68 to +81%) | +9%, +15%, +8% (+65 to +77%) | +10%, +14%, +16% (+67 to +77%) |
| `fsync=5ms,mib=50` | -12%, -10%, -13% (+66 to +77%) | -5%, -3%, -12% (+79 to +82%) | -3%, +3%, -9% (+86 to +90%) |
| `fsync=1ms,iops=150,mib=60` | -5%, -5%, -5% (+74 to +84%) | -15%, -16%, -11% (+53 to +73%) | -7%, -7%, -2% (+70 to +90%) |

On the first disk the model is hopeful, and the ceiling of 80% of the knee is what keeps such a node short of it.
Working sets (`scripts/packing working-set`) of 2,000, 10,000 and 40,000 rows, of 400,000, were measured at 113%, 107% and 99% of their bytes.

## How near is a plan to the fewest nodes?
    cargo test --release -p rookery-packer --test plans larkspur -- --nocapture

Generated profiles of 9,000 tenants on 150 nodes, planned on a busy machine. A second plan moves nothing. The bound takes partitions to be divisible at will, and keeps room for one failure.

| nodes short of | planned | lower bound | time |
| --- | --- | --- | --- |
| disk writes | 51 | 49 | 0.42 s |
| space | 66 | 65 | 0.76 s |
| everything | 66 | 65 | 0.67 s |
| processor | 54 | 50 | 0.72 s |

## How many transactions cross a learned layout?
    make cuts CUTS=shares

Four nodes of two threads and the clients share an idle AMD EPYC virtual machine of 4 to 8 cores, on loopback, with a flush of 2 ms and the autopilot off. The build had no link-time optimisation.
Each cell has the share that crosses in the first 15 s after the cut, the least possible, and the commits of the busiest partition over the mean. `market` is a schema that the partitioner was not developed on.

| workload, closed loop | 4 partitions | 8 partitions |
| --- | --- | --- |
| `tpcc` | 8.4%, 8.0%, 1.04 | 9.8%, 9.4%, 1.22 |
| `tpcc-disguised` | 8.3%, 8.0%, 1.13 | 9.8%, 9.4%, 1.32 |
| `orm` | 1.9%, 1.7%, 1.01 | 2.0%, 2.0%, 1.04 |
| `market` | 1.6%, 1.6%, 1.01 | 1.9%, 1.8%, 1.02 |
| `circles` | 2.4%, 2.2%, 1.01 | 2.6%, 2.6%, 1.03 |
| `tpcc`, open loop (`RATE=500`) | 8.5%, 8.0%, 1.00 | 9.8%, 9.4%, 1.02 |
| `tpcc-disguised`, open loop | 8.4%, 8.0%, 1.00 | 9.8%, 9.4%, 1.06 |

TPC-C's terminals are tied to warehouses, so in a closed loop a partition that answers sooner is sent more. New rows keep the share: it stayed within 0.1 points while the `orm` tenant grew fourfold (`growth`).
Cutting a million transactions over a million families took 9.3 s and 1.0 GiB (`million`). Tracing costs less than runs differ by (`tracing`).

## How does a learned layout compare with hashing?
    make cuts CUTS=rivals

The same setting. Three tenants on the same nodes take three turns of 6 s, and these are medians. Lock waits, lookups that fanned out and server CPU are for each commit.

| workload | layout | tps | p99 ms | lock waits | waited ms | fanned out | CPU µs | learned over hash, each turn |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| TPC-C, 4 | learned | 1,942 | 214 | 0.43 | 7.5 | 0 | 2,872 | 2.38, 2.41, 2.92 |
| | hash | 797 | 471 | 0.79 | 21.0 | 0 | 7,201 | |
| | unsplit | 2,350 | 156 | 0.21 | 4.2 | 0 | 1,728 | |
| TPC-C, 8 | learned | 3,269 | 118 | 0.38 | 4.5 | 0 | 1,769 | 3.17, 3.74, 3.08 |
| | hash | 1,030 | 437 | 0.76 | 16.8 | 0 | 5,899 | |
| | unsplit | 3,545 | 97 | 0.20 | 2.5 | 0 | 1,158 | |
| `orm`, 4 | learned | 15,860 | 19 | 0.003 | 0.01 | 0.034 | 341 | 2.04, 1.70, 1.90 |
| | hash | 8,200 | 41 | 0.012 | 0.08 | 0 | 734 | |
| | unsplit | 19,207 | 15 | 0.002 | 0.00 | 0 | 221 | |
| `orm`, 8 | learned | 15,732 | 20 | 0.003 | 0.01 | 0.041 | 361 | 2.27, 1.98, 2.17 |
| | hash | 7,258 | 38 | 0.013 | 0.11 | 0 | 847 | |
| | unsplit | 18,032 | 15 | 0.002 | 0.00 | 0 | 235 | |
| `market`, 4 | learned | 9,975 | 32 | 0.042 | 0.18 | 0.056 | 601 | 2.60, 2.79, 2.31 |
| | hash | 3,609 | 873 | 0.226 | 21.3 | 0 | 1,593 | |
| | unsplit | 11,786 | 25 | 0.026 | 0.05 | 0 | 348 | |

A tenant that fits one node is quickest unsplit. [The journal](cheap-split-transactions.md) says what a split costs a transaction.

## Does one tenant scale out?
    make scale-out

Eight nodes, each pinned to a core of a virtual machine, with a round trip of 1 ms and the autopilot off. Clients use only the URL. It is one run of a `quick` build, and compilers shared those cores, so rates swing by half.
Whole tenants had 48 and 128 clients, and split ones 128 and 384. A gain compares the better runs. 24 nodes have not been measured.

| workload | whole, tps | learned | gain | hashed | cross | requests a commit | processor for a commit, µs: whole; learned |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `tpcc`, cut short | 365, 366 | 1,419 | 3.9 | | 9.8% | 1.4 | 3,630; 4,730 |
| the same with 128 warehouses, and 96 and 256 clients | 212, in a slow spell | 1,592 | 4.3 over the row above | 290 | 9.3% | 1.8 | 5,910; 4,500 |
| `orm`: serial ids | 1,528, 1,611 | 3,801, 5,344 | 3.3 | 1,397, 2,102 | 2.1% | 0.4 | 810; 1,170 |
| `postings`: headers and hidden groups | 1,063, 1,273 | 2,284, 3,160 | 2.5 | 1,040, 1,180 | 2.4% | 0.8 | 940; 1,960 |
| `hot-postings`: one group has an eighth of them | 1,433, 1,141 | 543, 418 | **0.4** | 375, 471 | 8.9% | 3.1 | 1,010; 5,400 |
| `documents`: UUIDs and a queue | 1,552, 2,158 | 4,079, 3,741 | 1.9 | 1,451, 1,468 | 9.5% | 1.6 | 670; 1,520 |

A database that is bound by the locks of a few rows gets slower, since each statement under those locks takes another round trip.

    make cuts CUTS=outgrow

TPC-C with 48 warehouses and 192 clients, on nodes of one core. Three nodes have the autopilot off. Twelve have it on, and are given no command. The command runs on one machine, as in the first row.

| where | 3 nodes, tps | 12 nodes, tps | gain |
| --- | --- | --- | --- |
| pinned cores of one busy machine, on loopback | 466 to 968 | 2,099, 2,406, 2,371 | 2.4 over the best on three |
| separate machines, about 1 ms apart | 911 to 1,170 | 1,237 to 1,450 | 1.3 |
| the same, with `tpcc run --batched --clients 288` | 2,520, 2,082, 2,416 | 3,091, 3,400, 3,835 | 1.5 |

What limits the last two is not known. On machines whose network took over half of their one core, the tenant was not split at all, since no node seemed full.

## How fast is a split, and what do its clients notice?
    make bench-split BENCH=700

A schema with chains of foreign keys gets 4 and then 5 partitions. Five nodes of a quick build and the clients share twelve cores of a very busy machine, on tmpfs, at a round trip of 1 ms.
Each row is one run, and no transaction met an error. The aims of 100 MB/s and a p99 of 50 ms were missed there. [The journal](pages-of-marks.md) has the worse runs too.

| 683 MB | seconds | p99 before, ms | during | longest pause, ms | MB written, with compactions |
| --- | --- | --- | --- | --- | --- |
| to 4, idle | 13 | | | | 5,187 |
| to 5, idle | 4.5 | | | | 2,749 |
| to 4, at 500 transfers a second | 42 | 40 | 60 | 69 | 5,056 |
| to 5, at 500 transfers a second | 12 | 31 | 62 | 84 | 1,498 |

## What do clients notice when a replica moves?
    rookery local up --dir D --nodes 4 --disk fsync=2ms --node-memory 1GiB --node-cores 4
    rookery-bench moves --dir D --megabytes 500 --rate 1500 --orders move

Ten pinned cores of a busy virtual machine, on loopback and tmpfs. Transfers between accounts of 1 kB arrive in an open loop while the table is summed again and again. No transaction met an error.

| | 0.5 GB | 2 GB | 8 GB |
| --- | --- | --- | --- |
| seconds | 11 | 35 | 166 |
| slowest transaction, ms | 28 | 39 | 166 |
| p99 during, over p99 before | 0.97 | 1.25 | 0.91 |
| most memory of a node, MiB | 339 | 562 | 733 |

The slowest transaction is the slowest for any reason, and memory grows as the cache fills.

## And when many move at once?
    rookery local up --dir D --nodes 6 --zones 3 --node-cores 2 --disk fsync=2ms --rtt 1ms
    rookery-bench handovers --dir D --tenants 100 --rate 600 --seconds 10

Half of 100 tenants are moved at once. One run, on eight cores of a busy machine.

| | at rest | leaders are transferred | replicas move | a node is drained |
| --- | --- | --- | --- | --- |
| slowest transaction, ms | 34 | 48 | 57 | 75 |

On three cores it was 223 ms, and 203 for tenants that were not moved. The journal has the figures of [`make pools`](retiring-connections.md) and
[`make failover-by-name`](names-that-follow-leaders.md#through-a-caching-resolver).

## How many tenants fit on five nodes?
    rookery local up --dir D --nodes 5 --node-cores 3 --node-memory 8GiB
    rookery-bench tenants --dir D --tenants 100000 --creators 32 --rows 10 --busy 500 --idle-seconds 70,85 --wake 500

100,000 tenants with ten rows each, of which 500 commit once a second. One run, on 16 cores of a busy machine, on loopback and tmpfs, so flushes cost nothing.

| | p50 | p99 | slowest |
| --- | --- | --- | --- |
| create, the first 1,000 | 11.0 ms | 19.3 ms | 24 ms |
| create, the last 1,000 | 11.7 ms | 25.7 ms | 36 ms |
| a busy tenant's commit | 1.6 ms | 8.5 ms | 204 ms |
| connect to a sleeping tenant and query it | 4.7 ms | 9.9 ms | 22 ms |
| the same after all nodes were killed | 5.0 ms | 13.9 ms | 15 ms |

A node held 398 to 628 MiB and used 11 to 32% of a core, the busy tenants included. After all five were killed, all were up again in 11.4 s.

## Does it work with a thousand nodes?
    make scale SCALE="--tenants-per-node 100"     # half an hour on one core, and 3.4 GB

Only in the simulator: whole nodes in three zones, with the autopilot on, and one seed at each size. The 1,000 formed nine cells of 106 to 119. One tenant for every two nodes commits
once a second, and at each fault connects anew through any node. The others are idle. Times are simulated, until every such tenant that kept a majority was served.

| | 100 nodes | 300 | 1,000 |
| --- | --- | --- | --- |
| most links of a node, at rest | 99 | 107 | 125 |
| a zone goes down | 2 s | 2 s | 3 s |
| a controller goes down | 1 s | 2 s | 2 s |
| all three nodes of the root go down | 2 s | 2 s | 2 s |
| every node is back | 1 s | 1 s | 1 s |

No acknowledged commit was lost. A node that restarts asks its peers about each of its replicas, so its traffic then grows with its replicas and not with the fleet. The root sees every name,
so it does more than other directories while tenants are created. With a million tenants on 1,000 nodes, no faults have been run. To fit in one computer, the simulated mirrors of a cell share their records.

An idle node in a cell of 100 real processes takes [1.0% of a core](restarts-by-degrees.md#an-idle-node), in a quick build on a busy machine. `make thousand-nodes` runs those faults on real processes.
It has been run with 120 of them in three cells, and 6,000 tenants: all were served 0.4 s after a zone was killed, and no commit was lost.

## What do going back and moving in cost?
    make going-back

Three nodes of two cores on one busy machine with 32 AMD EPYC cores, and MinIO on loopback as `PLACE`. One run of each.

| | goal | found |
| --- | --- | --- |
| random moments under pgbench, across a split and a failover, that add up and are right to a second | 20 of 20 | 20 of 20 |
| commits that a cluster lacks after it was lost under load | 10 s | 4.0 s |
| archiving's share of the nodes' CPU, with 9,000 tenants at 4,000 tps | 5% | 1.0% |
| files uploaded for those tenants | | 1.5 a second, and about 1,500 every two minutes to sort them |
| their first backups | | 80 s, and 15 requests each |
| an import of pgbench at scale 100 under 500 tps, with the importer and a node killed | both sides equal | equal, and following after 106 s |
| how long nobody can write at its end | 10 s | 1.1 s |

# Runs up to 686a2d9a

This is docs/benchmarks.md as it was at that release: every run with its commit, the comparisons with earlier builds, and the aims that were met or missed.
"Now" and "the present build" mean the build of each run. These no longer describe the product:

- Moves of rows under "Moves", and the drift under "Cutting", were made by [the mover that was removed](moving-rows.md). So were half of the transactions crossing during a move.
- The `sorting` offender ran before sorts could [spill](spilling.md).
- The messages, bytes and CPU under "Cells", and the run of 300 processes, predate [rare heartbeats](fewer-packets.md#heartbeats).
- The times that packing took predate [the autopilot's present pace](serving-the-limit.md), and the test of the cache predates [the row cache](row-cache.md).

Benchmarks run across a simulated round trip of 1 ms, between nodes and from clients. `--rtt 0` gives loopback, and so does `RTT=0` for the scripts.
Those that take the `--dir` of a running cluster keep a round trip that `local up` was given, and otherwise restart it with 1 ms. PostgreSQL's clients and
standbys get the same round trip from a relay that runs beside the benchmark, off the servers' cores, whereas Rookery's nodes pay for their own.
**A figure below that names no round trip is from before that, and so from loopback.**

## The main job on separate machines
Twelve virtual machines of four cores serve 9,000 tenants, of which 520 have lasting traffic. Clients connect by name, the autopilot is on, and a flush takes 2 ms. PostgreSQL 15 has the
same machines in turn, as twelve primaries with two standbys each. Runs last five minutes, after 30 s of warm-up. Every answer was right and nothing was refused. Each rate had machines of its own,
with a round trip of 1.0 to 1.3 ms. The build is c86d522 with lazy followers.

    rookery-bench fleet run --tenants 9000 --shops 60000 --load-percent 30|50|100 --seconds 300 --warmup-seconds 30 \
        --part I/4 --start-at UNIX --probes ... (--api URL --name-servers ... | --postgres ...)

| tps | side, in order | over 50 ms, of 520 | median tenant's p50, p99 | worst p99 | over, of those that wake | cores | most stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 18,000 | Rookery | 0 | 3.8, 15.6 | 28 | 26 of 1,108 | 16.1 | 2% |
| | PostgreSQL | 0 | 2.3, 16.4 | 32 | 5 of 1,074 | 16.2 | 4% |
| | Rookery | 0 | 4.1, 17.1 | 39 | 41 of 1,139 | 14.0 | 2% |
| 30,000 | Rookery | 0 | 4.6, 18.5 | 38 | 81 of 1,264 | 19.7 | 3% |
| | PostgreSQL | 0 | 2.4, 17.6 | 33 | 7 of 1,271 | 20.6 | 3% |
| | Rookery | 0 | 5.2, 21.6 | 35 | 232 of 1,270 | 18.2 | 11% |
| 60,000 | Rookery | **8** | 6.1, 25.4 | 184 | **619** of 1,473 | 24.9 | 1% |
| | PostgreSQL | 0 | 2.8, 20.4 | 34 | 42 of 1,475 | 27.4 | 1% |
| | Rookery | **15** | 7.3, 37.6 | 117 | **897** of 1,470 | 26.2 | 3% |

**At 60,000 tps PostgreSQL still does better.** So it does for tenants that wake, whose few transactions include a lookup and a login, and whose p99 is their slowest. (PostgreSQL asks them for no
password.) The series was stopped there, short of three runs each, since the autopilot had changed. A later build (9e9ad17), with no PostgreSQL beside it, had 15 and then 22 over at 60,000. At 18,000
it had 23 in 150 s, all on one of the four clients' machines.

**One slow node** (9e9ad17, 18,000 tps, one run each; the fault lasts from second 10 to the end at 75):

| fault | found | others over the limit | its own tenants |
| --- | --- | --- | --- |
| 5 ms on every packet that it sends | after 6 s | 1 of 433 | all 87 back within 30 s |
| 40% of its processor, taken by a real-time task | **never** | 2 of 483 | **26 of 37 not back in 30 s** |
| its disk capped at 120 operations a second | never | 4 of 471 | none of 49 was over. We did not check how slow the disk became |

[The journal](what-binds-across-a-network.md) says what binds these.

## Speed beside PostgreSQL
These are of 862bfe4, on an otherwise idle virtual machine of 32 cores (AMD EPYC). Rookery is three nodes behind their one address, with default
settings. The peer is PostgreSQL 15 with two standbys and quorum commit, direct and behind PgBouncer. All three copies share 8 cores, the client
has 8 others, and a flush takes 2 ms. Each side finds its best number of clients, and then they take turns, three runs each. Every answer was checked.

`make bench` runs `rookery-bench race`, and so did we, with three differences: **the data was on tmpfs, runs were shorter than its 60 s, and two
stages ran side by side** on disjoint cores. So they pay for less compaction and vacuum, and the stages share caches and memory.

    A="rookery-bench race --dir /dev/shm/a --port 6700"
    B="rookery-bench race --dir /dev/shm/b --port 6900 --server-cores 16-23 --client-cores 24-31"
    $A --seconds 40 --workloads select-only & $B --seconds 20 --trial-seconds 4 --workloads tpcc; wait
    $A --seconds 35 --workloads simple-update & $B --seconds 35 --workloads tpcb-like; wait

pgbench runs at scale 100 on skewed keys, at read committed on the peer. TPC-C has 16 warehouses, and is serializable. **For pgbench, PgBouncer pools
transactions, so its clients use the extended protocol, where the other sides' use prepared statements.** For TPC-C it pools sessions.

| workload | side | clients | median tps | worst | CPU for a commit, µs | retried |
| --- | --- | --- | --- | --- | --- | --- |
| select-only | Rookery | 512 | 89,851 | 81,187 | 78 | |
| | PostgreSQL | 128 | 127,030 | 118,845 | 63 | |
| | PgBouncer | 64 | 41,405 | 38,759 | 160 | |
| simple-update | Rookery | 512 | 15,572 | 14,649 | 468 | |
| | PostgreSQL | 128 | 11,812 | 11,635 | 515 | |
| | PgBouncer | 256 | 8,139 | 7,941 | 904 | |
| tpcb-like | Rookery | 256 | 9,298 | 8,775 | 746 | |
| | PostgreSQL | 128 | 6,914 | 6,865 | 864 | |
| | PgBouncer | 256 | 4,749 | 4,719 | 1,491 | |
| TPC-C | Rookery | 64 | 2,182 | 2,148 | 2,785 | 0.0% |
| | PostgreSQL | 32 | 1,651 | 1,622 | 3,376 | 13.4% |
| | PgBouncer | 32 | 1,292 | 1,262 | 4,758 | 13.1% |

**Tails** of TPC-C in an open loop, at 70% of PostgreSQL's median, which is about 1,155 tps. Each side's three runs are in the same order in both columns.

| side | p99, ms | p99.9, ms |
| --- | --- | --- |
| Rookery | 67, 59, 60 | 92, 85, 83 |
| PostgreSQL | 152, 420, 36 | 244, 706, 61 |
| PgBouncer | 531, 50, 182 | 755, 86, 329 |

**The aims,** as ratios of medians.

| | aim | measured | |
| --- | --- | --- | --- |
| 1 | simple-update: 1.25 times PostgreSQL, for no more CPU | 1.32, for 0.91 of the CPU | met |
| | simple-update: twice PgBouncer | 1.91 | **MISSED** |
| | TPC-C: 1.25 times PostgreSQL, for no more CPU | 1.32, for 0.82 of the CPU | met |
| | TPC-C: twice PgBouncer | 1.69 | **MISSED** |
| | TPC-C: under 1% retried | 0.0% | met |
| 2 | tpcb-like: 1.5 times PostgreSQL | 1.34 | **MISSED** |
| | one hot row: 8 times PostgreSQL | not run here; 6.9 at 4a740fa, on a busy machine | **MISSED** when last measured |
| 3 | select-only: at least PgBouncer | 2.17, and 0.71 of PostgreSQL | met, against pooled transactions |
| 4 | p99 and p99.9 no worse than PostgreSQL's | 60 against 152 ms, and 85 against 244 | met, though PostgreSQL's best run beat all of ours |

The machine's time ran out before the hot row's turn. The attempts behind the misses are in the journal: [threads](few-threads.md),
[the row cache](row-cache.md), [the leader's mutex](the-leaders-mutex.md), [witnesses](witnesses.md) and
[hot rows](lending-hot-rows.md).

**The ratios depend on the setting.** In [the first figures](first-figures.md), from runs of 5 to 8 s on another machine, PostgreSQL was
quicker than here in every workload, and level with that older Rookery in simple-update. PgBouncer pooled sessions there, kept prepared statements,
and reached 0.54 of direct PostgreSQL in select-only and 0.93 in simple-update, against 0.33 and 0.69 here.

**Against `baseline`** (0e127a4), which ran twice on the same machine, each time with its own `rookery-bench` and no peer:

    o="--sides rookery --runs 1 --seconds 15 --trial-seconds 3"
    $A $o --workloads select-only,simple-update & $B $o --workloads tpcc; wait

| | `baseline`, two runs | 862bfe4 |
| --- | --- | --- |
| select-only | 91,862 and 89,615 tps; 77 and 79 µs | 89,851 tps; 78 µs |
| simple-update | 16,256 and 15,453 tps; 431 and 455 µs | 15,572 tps; 468 µs |
| TPC-C | 1,806 and 942 tps; 4,071 and 8,318 µs | 2,182 tps; 2,785 µs |
| loading pgbench's data | 109 and 95 s | 43, 44 and 47 s; PostgreSQL 19, 12 and 11 |
| loading TPC-C's | 241 and 206 s | 93 s; PostgreSQL 40 |

**pgbench shows no gain over `baseline`,** though `baseline`'s runs were shorter. TPC-C is 1.21 times the better of two runs that lie far apart,
for 0.68 of its CPU, and loads take less than half as long.

## Round trips
    rookery local up --dir /tmp/trips --nodes 6 --zones 3 --dns-zone db.test --rtt 20ms --disk fsync=2ms
    rookery-bench trips --dir /tmp/trips

| round trips in a row, timed on a busy machine | its address | a follower | no replica |
| --- | --- | --- | --- |
| a lone read | 2.0 | 2.0 | 3.1 |
| BEGIN, two reads, COMMIT | 5.1 | 7.1 | 8.2 |
| BEGIN, two writes, COMMIT | 6.3 | 8.4 | 9.4 |
| a pipeline of ten writes | 2.2 | 3.2 | 3.3 |

The simulator counts the same in whole numbers. [The journal](fewer-trips.md) has more kinds, and why each trip is needed.

## Fleets, and neighbours
`rookery-bench fleet` is Larkspur at any scale, in an open loop. It times whole transactions from when they were due,
counts a refusal as a miss, holds each tenant against a p99 of 50 ms, and checks every answer and every tenant's data.

    rookery-bench fleet plan --tenants 9000                       # the classes, and the plans that they declare
    rookery-bench fleet run --dir D --tenants 300 --seconds 60    # or --api URL --token T
    rookery-bench fleet run --dir D --mix log-heavy=20@40         # any other mix
    rookery-bench fleet run ... --tenants 9000 --shops 60000 --load-percent 30   # 520 shops that send 18,000 tps
    rookery-bench fleet run ... --name-servers IP:53,... --probes A:7100,...     # by name; each server runs `fleet probe`
    rookery-bench fleet run --postgres A:5432,B:5432,C:5432 ...   # on PostgreSQL; each server runs `fleet postgres`
    rookery-bench fleet run ... --gateways A:7001,B:7001          # as through a balancer
    rookery-bench fleet run ... --part 0/4 --start-at UNIX --save 0.json; rookery-bench fleet merge *.json

**Beside an offender.** `scripts/neighbours OFFENDER` runs three nodes of two pinned cores and 2 GiB, with
`--disk fsync=2ms,iops=500,mib=100`. The neighbours are one TPC-C tenant at 40 tps, 20 steady ones at 20, two that write 32 KiB
ten times a second, and 100 that wake now and then. *Now* is three runs of 30 s at 4d2290c, each offender on an idle virtual machine of
eight cores, with the data in memory. *Before* is three runs of 20 s at 5dc5b8c, which has no fair shares and is slower, on another
machine. Figures are p99 in ms, and *miss* means that over 1% were refused or not done in 10 s.

| offender | worst small neighbour, before | now | TPC-C neighbour, before | now | offender's own traffic, now |
| --- | --- | --- | --- | --- | --- |
| `none` | 16, 12, 15 | 11, 10, 9 | 34, 40, 38 | 19, 15, 16 | |
| `flooding`: 50,000 tps, of 1,000 declared | 25, 22, 20 | 10, 10, 8 | 119, 104, 93 | 21, 25, 23 | 13,900 to 15,000 tps |
| `scanning`: 16 scans of a million rows | 1,453, 1,314, 846 | 13, 11, 13 | 1,537, 1,724, miss | 38, 34, 38 | all 50 tps, p99 9 |
| `sorting`: 16 sorts of the same | 6,380, miss, 7,999 | 11, 13, 15 | 1,188, miss, miss | 30, 33, 35 | all, p99 10 |
| `loading`: 4 updates of 250,000 rows | 1,667, 1,315, 1,642 | 25, 23, 32 | miss, miss, 1,171 | 46, 38, 32 | all, p99 54 to 73 |
| `storming`: 5,000 clients that keep reconnecting | 15, 16, 19 | 15, 13, 12 | 41, 44, 45 | 24, 23, 25 | all, p99 10 |

**Every neighbour was within the limit in all of these runs,** none was refused anything, and nothing was lost or reordered. The
offender's scans and updates all ended once within the run. The sorts are too large for such a node, and end in 53200 or 40001; they took it to
0.63 GB at most, and before to 6 GB. Beside the bulk update there is little to spare: six runs of an earlier build gave the TPC-C
neighbour 30 to 49 ms, and the offender's own small transactions up to 281. On a machine that is busy with other work, a TPC-C
tenant can miss the limit with no offender at all ([why](orders-and-round-trips.md)).

**The cache.** With 25 MB of it, one tenant has read its 1,000 rows of 4 KB, and another then reads 60 MB row by row, twice. The first
then finds all of its rows still there, and with `--fair-shares off` none, by `cache_misses` in `rookery fleet profile --json`.
That was measured twice each way, before the row cache came. A test keeps the first half true.

**Idle tenants all claim their rates** (`scripts/neighbours claiming`; the same build and machines). The autopilot had packed the
tenants from six nodes of one core onto three. Then all connected and sent their 50 tps at once. None was refused.

| claimants | tps | slowest transaction | all within the limit after | nodes in use at the end |
| --- | --- | --- | --- | --- |
| 100, three runs | 5,000 | 155 to 209 ms | 1 s | 3, 3, 4 |
| 400, one run of 60 s | 20,000 | 1,026 ms | 39 s | 6 |

**A lone tenant that declared 200 tps** (`scripts/neighbours lone`; pgbench, 128 clients; 5dc5b8c and 163236b, on an idle machine). The runs differ
by far more than 2%, so they show that it is not limited, and cannot show an overhead that small.

| tps | before, six runs | median | after, five runs (a sixth found its port taken) | median |
| --- | --- | --- | --- | --- |
| select-only | 42,300 to 52,000 | 47,000 | 39,700 to 62,900 | 49,600 |
| simple-update | 6,600 to 8,000 | 7,100 | 6,100 to 8,300 | 7,900 |

## Loads, data beyond memory, and thousands of busy tenants
These are of cc9483a before its last rebase, built without link-time optimisation, on otherwise idle virtual machines of 8 cores (AMD EPYC). All three
copies **and the client** shared one machine, and a flush took 2 ms. Every answer was checked, and all were right.

**Bulk loads** (`make bench-load`): five million rows, on tmpfs, three runs each in turn. Each cell is the median seconds, the worst, and the
servers' processor seconds until they had gone quiet. `baseline` ran by itself on a like machine.

| shape | Rookery | PostgreSQL, two standbys | `baseline` |
| --- | --- | --- | --- |
| COPY, no index | 5.3; 6.5; 39 | 5.3; 5.9; 9 | 13.3; 13.3; 40 |
| COPY in the order of a primary key | 5.2; 5.5; 35 | 8.8; 9.0; 18 | 19.7; 20.3; 49 |
| the same in ten transactions | 10.4; 10.6; 76 | 10.4; 11.0; 20 | |
| with a second index | 9.6; 11.9; 57 | 19.5; 20.1; 42 | |
| with its keys shuffled | 12.2; 12.6; 51 | 15.9; 16.3; 33 | |
| `pgbench -i`: COPY, then primary keys | **10.3**; 10.6; 67 | 6.9; 8.0; 16 | 22.9; 23.4; 80 |

COPY is quicker than PostgreSQL's in three shapes and level in two, for more processor time in all. In a run that ended when PostgreSQL filled
the tmpfs, ten transactions took 9.3 and 10.6 s against 8.3. **`pgbench -i` is slower.** Loads into a split tenant, or among
active neighbours, were not measured. [The journal](bulk-loads.md) has each step.

**Eight times the memory** (`make bench-overflow`): 4 GiB of documents that do not compress, on nodes of `--node-memory 512MiB` and a real
disk. For 20 minutes, 64 clients in a closed loop read or replace one at a time, a tenth of the documents getting over half the requests.

| | writes a second, and as many reads | slowest write | p99.9 | most memory of a node | a node's disk, MiB |
| --- | --- | --- | --- | --- | --- |
| cc9483a | 9,855 | 184 ms | 26 ms | 412 MiB | at most 5,749; 5,246 to 5,359 from the eighth minute |
| an earlier build, before the row cache | 7,504 | 100 ms | 33 ms | 412 MiB | at most 5,719; 5,257 to 5,345 from the tenth |
| 2 GiB on 256 MiB, for 150 s only | 8,103 | 45 ms | 21 ms | 221 MiB | at most 3,028 |

So no write stalled for 250 ms, memory stayed within its limit, and the disk levelled off. Each row is one run. Throughput is about 45% lower from the second
minute to the sixth or so, while compaction works through the load. The machine had memory enough for the kernel to cache the files, so a miss in
Rookery's cache seldom reached the disk. A node of 256 MiB took 264 until its cache was made to leave room for what every node needs.

**One load over many tenants** (`make bench-tenants`): 128 clients on two cores and the nodes on six, on tmpfs, three runs of 15 s each in turn, each on a
new cluster. Each cell is the median tps, the range, and the servers' processor time for a commit.

| tenants | now | of one tenant's | `baseline` | of one tenant's |
| --- | --- | --- | --- | --- |
| 1 | 16,808; 15,659 to 20,048; 241 µs | | 16,362; 15,076 to 18,086; 273 µs | |
| 1,000 | 12,299; 12,268 to 15,140; 433 µs | **73%** | 11,694; 11,525 to 13,565; 452 µs | 71% |
| 9,000 | 12,194; 11,301 to 12,499; 427 µs | **73%** | 11,782; 9,213 to 11,909; 436 µs | 72% |

**The aim of 85% is missed,** and [three attempts](thousands-of-busy-tenants.md) gained less than runs differ by.

## Splitting a schema with chains of foreign keys
    rookery local up --dir D --rtt 1ms
    rookery-bench split --dir D --megabytes 500 --rate 500 --clients 64

It loads the tenant, gives it 4, 8 and 1 partitions under interactive transfers, and then checks every row. With `--api`, `--token` and `--gateways` it drives any
cluster, whose machines may fail meanwhile. Here three nodes and the clients shared four cores of a machine at a load of 70, with the data on tmpfs. No transaction met an error.

| 490 MB | MB/s | the same, idle | crossing before | during | p99 before, ms | during | longest pause, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| to 4 | 7.7 | 36 | 0.0% | 0.0% | 29 | 78 | 94 |
| to 8 | 6.6 | 22 | 3.5% | 3.7% | 103 | 241 | 80 |
| to 1 | 7.7 | 32 | 4.0% | 4.5% | 108 | 226 | 61 |

The idle runs had one index fewer. That misses the aims of 50 MB/s and of twice the p99. [The journal](rebuilding-beside.md#the-race) says what bound it, and has the race with the earlier design.

## Moves, and commits across partitions
The rows here were moved by the [earlier design](moving-rows.md).
All of these were taken on a virtual machine of 32 cores that was shared with compilers and other
benchmarks, at a load of 70 to 110. Every hop between processes was slow there, which weighs on
whatever crosses partitions. The data was on tmpfs, which is not counted as the nodes' memory, and
flushes were simulated. *Pinned* runs had high priority on twelve of the cores, for nodes and clients together.

    rookery local up --dir D --nodes 4 --disk fsync=2ms --node-memory 1GiB --node-cores 6
    rookery-bench moves --dir D --megabytes 500 --rate 2200 --rest-seconds 5 [--kill]

Transfers between accounts of 1 kB arrive in an open loop while the table is summed again and again. In every
run below, every acknowledged transfer was there once, no refused one was, and every sum was right.

**500 MB, pinned.** With `--rate 0`, a closed loop, the machine carried 4,450 a second in the middle of a move,
so the rate is half of that. No transaction met an error.

| order | seconds | p99 before, ms | p99 during | ratio | slowest transaction |
| --- | --- | --- | --- | --- | --- |
| to 4 by hash | 31 | 21.5 | 46.0 | 2.13 | 80 |
| to 8 by family | 21 | 37.4 | 81.2 | 2.17 | 130 |
| a node is drained | 6 | 23.2 | 27.5 | 1.19 | 50 |
| to 1 | 33 | 32.2 | 63.9 | 1.99 | 148 |
| the replica moves | 13 | 23.4 | 23.7 | 1.01 | 36 |

No pause was near 250 ms. The aim of less than twice the p99 is met when replicas move, and narrowly missed when
rows do; [the journal](moving-rows.md) says why. At 5,000 a second, on 200 MB, there were still no errors,
but moves of rows fell behind: the slowest transactions took 281, 614 and 357 ms, and 41 and 69 ms while replicas moved.

With nodes and clients on only eight cores, which other work also used, the hashed tenant could not carry 5,000 a second even at
rest, and fell up to 7.4 s behind. It still had no errors, and lost nothing.

**With kills,** 200 MB, pinned: 11 kills in the middle of the five orders. All finished. Of 140,156 acknowledged
transfers none was lost, 89 more were in doubt, 0.95% met an error, and the slowest took 401 ms.

**By size.** The first five rows were not pinned, at 1,000 a second with four cores a node, and on an earlier
build: its leaders handed over before the heir was ready, and its transactions did not start where a moving row
was. Each cell is the slowest transaction in ms, and then the most memory of any node in MiB.

| | 0.5 GB | 2 GB | 8 GB |
| --- | --- | --- | --- |
| to 4 by hash | 153, 349 | 311, 583 | 785, 633 |
| to 8 by family | 443, 544 | 215, 615 | 4,469, 661 |
| a node is drained | 205, 562 | 197, 579 | 704, 640 |
| to 1 | 1,072, 625 | 540, 644 | 65,143, 833 |
| the replica moves | 168, 532 | 520, 568 | 15,393, 814 |
| to 4 by hash, present build | 80, 289 (pinned) | 123, 593 (pinned) | not run |
| the replica moves, present build | 36, 538 (pinned) | 59, 584 (pinned) | 355, 715 |

At 2 GB, pinned, p99 rose 2.7 times during the split and 1.1 times during the move.
That 8 GB run took 43 minutes, fell far behind its load, and 70 of its 2.4 million transfers were aborted by a fence.

**By size, again,** on the present build and ten pinned cores, though the machine's others were busy:
`--node-cores 4`, and `--rate 1500 --orders move,hash`. No transaction met an error.

| | 0.5 GB | 2 GB | 8 GB |
| --- | --- | --- | --- |
| the replica moves: seconds | 11 | 35 | 166 |
| slowest transaction, ms | 28 | 39 | 166 |
| p99 during, over p99 before | 0.97 | 1.25 | 0.91 |
| most memory of a node, MiB | 339 | 562 | 733 |
| to 4 by hash: seconds | 40 | 151 | 651 |
| slowest transaction, ms | 61 | 71 | **275** |
| p99 during, over p99 before | **2.9** | **3.6** | **5.3** |
| most memory of a node, MiB | 307 | 582 | 656 |

**Three aims are missed.** The slowest transaction does grow with size, though it is the slowest for any reason and not
only a handover's, and at 8 GB it passes 250 ms. A move of rows more than doubles p99, against a tenant that was whole.
And memory grows as the cache fills, within the 1 GiB allowed; what the copy itself holds was not told apart. An earlier run at
2 GB, during which another program exhausted the machine's memory, stalled for 1.7 s and had 16 retryable errors. It too lost nothing.

**Two partitions against one,** with `--disk fsync=5ms`, pinned: the ratio of the medians in three runs each.
[The journal](one-round-commit.md) has the times.

    rookery-bench commits --dir D --clients 1 --seconds 2

| clients | plain two-phase commit | one round |
| --- | --- | --- |
| 1 | 2.25 to 2.54 | 1.41, 1.43, 1.68 |
| 4 | 1.99 to 2.02 | 1.05, 1.08, 1.14 |
| 16 | 1.99 to 2.12 | 1.19, 1.29, 1.61 |

The middle run of each is under the aim of 1.5, and two of the nine are over it.

**TPC-C on a split tenant.** With four full warehouses in four partitions, the twelve consistency conditions hold
both by warehouse (10% of transactions cross) and by hash (nearly all do).

    rookery-bench tpcc load --url U --warehouses 4
    rookery-bench tpcc split --dir D --name NAME --warehouses 4     # or: rookery db split NAME --by hash ...
    rookery-bench tpcc run --url U --dir D --clients 16

Split by warehouse, a commit cost 1.28 to 1.74 times the processor time of a whole tenant's (16 warehouses loaded with
`--shrink 10`, 64 clients, pinned). That misses the aim of 1.25: see
[the journal](cheap-split-transactions.md).

## Many moves at once, pools, and failover by name
    rookery local up --dir D --nodes 6 --zones 3 --node-cores 2 --disk fsync=2ms --rtt 1ms
    rookery-bench handovers --dir D --tenants 100 --rate 600 --seconds 10
    make pools
    make failover-by-name

With half of 100 tenants moved at once, the slowest transaction took 48 ms for handovers, 57 for new replicas and 75 for a drain, beside 34 at rest. That is one run on eight cores
of a busy machine; on three it was 223 ms, and 203 for tenants that were not moved. The journal has more on [stalls](handing-over.md#stalls-across-a-network), on
[pools](retiring-connections.md) and on [failover](names-that-follow-leaders.md#through-a-caching-resolver).

## Packing
Each `scripts/packing` command starts a local cluster of two-core nodes on simulated disks. These runs are of 4d2290c, each on an
idle virtual machine of its own with four or eight cores, and with the data in memory (`TMPDIR=/dev/shm`). Every run checks every
tenant's data, and all were right.

**Twenty tenants that fit on paper** (`overload`, three runs): 24 MiB of log a second, on disks of 40 MiB a second.

| | nodes in use | median tenant's p99 | worst p99 | over the limit |
| --- | --- | --- | --- | --- |
| autopilot and fair shares off | 3 | given up after 10 s | the same | 20 |
| both on, from a minute after the load began | 13, 14, 13 | 18, 19, 19 ms | 21, 23, 27 ms | 0 |

**The disk model** (`knee DISK`) is fitted on documents of 16 KiB. Then three other mixes climb through its knee in steps of 30 s, and
the limit is taken to break where the median tenant's p99 is 50 ms; the worst of a class of equals gets there sooner. Each cell has the
errors of three runs, and in brackets those of a linear model: bandwidth over the measured write amplification.

| disk | 8 KiB documents | 48 KiB documents | 24 KiB, with small commits |
| --- | --- | --- | --- |
| `fsync=2ms,iops=500,mib=30` | +10%, **+18%**, +11% (+68 to +81%) | +9%, +15%, +8% (+65 to +77%) | +10%, +14%, **+16%** (+67 to +77%) |
| `fsync=5ms,mib=50` | -12%, -10%, -13% (+66 to +77%) | -5%, -3%, -12% (+79 to +82%) | -3%, +3%, -9% (+86 to +90%) |
| `fsync=1ms,iops=150,mib=60` | -5%, -5%, -5% (+74 to +84%) | -15%, **-16%**, -11% (+53 to +73%) | -7%, -7%, -2% (+70 to +90%) |

The middle run of every cell is within the 15% aimed for, and 24 of the 27 runs are. On the first disk the model is hopeful, and
the ceiling of 80% of the knee is what keeps such a node short of it.

**One slow node** (`scripts/slow-node`; cfc3cba, not fully optimised, on six cores of a busy, shared machine; one run each). Six nodes with a round trip of 1 ms serve 520 tenants
by name, at 1,500 tps. After a warm-up of 30 s, the node that leads the directory becomes slow, and stays so for 55 s. Every answer was right.

| fault | found after | other tenants over the limit | its own that were not back within it in 30 s | the last was back after |
| --- | --- | --- | --- | --- |
| stopped for 40 ms in every 100 | 8.3 s | 0 of 435 | **6** of 85 | 45 s |
| 5 ms more on all that it sends | 7.1 s | 0 of 434 | 0 of 86 | 29 s |
| flushes of 18 ms and not 2 | 6.3 s | 0 of 432 | **1** of 88 | 37 s |

Most of these tenants send less than one transaction a second, so one late answer puts them over. Why those seven had one was not looked into.

**The working set** (`working-set`): 2,000, 10,000 and 40,000 rows of 400,000 were measured at 113%, 107% and 99% of their bytes.

**Larkspur at a third of its size** (`fleet`, three runs): 3,000 tenants arrive on nine nodes, with four that run TPC-C and one that
floods, under days of 60 s. They are packed under load. Clients then enter only by the nodes in use, for two minutes, and then
the node that leads most is killed, with their connections on it.

| nodes by declared rates | by plain sums of measured loads | as packed | last move after | worst p99 while it packed, ms | at rest | over the limit from 10 s after the kill |
| --- | --- | --- | --- | --- | --- | --- |
| 31 | 3 | **3, 3, 3** | 190, 160, 290 s | 28, 33, 38 | 22, 22, 29 | 0, 0, 0 |

That is **a tenth of the nodes** that the declared rates would take. The declared sizes are 3,000 GB,
so what they would take depends on the disk: 18 nodes of 500 GB. Three nodes is the fewest possible, so plain sums do no worse here; `overload` is the fleet
on which they fail. At rest no replica moved and nothing was decided. After the kill, 44 to 84 transactions were late or cut off, all
within two seconds. A minute later the lost replicas were being rebuilt over all the empty nodes, and not on one. On a machine that is busy with other work the tenants that run
TPC-C were over the limit in such runs ([why](orders-and-round-trips.md)).

Three more such runs, of c5f20d4, which counts the rows of ordinary commits, also ended on three nodes. Their last moves came after about 290, 400
and 360 s, the worst p99 was 32, 45 and 41 ms while they packed, and all were within the limit again within two seconds of the kill. A fourth, of 7ee6b4a
on a machine that was compiling, swung between three and five nodes, and after the kill its four TPC-C tenants stayed over the limit, at up to 69 ms.

**A fleet with a split tenant, on separate machines** (`scripts/larkspur`), is in [the baseline's entry](baseline.md). No run of
it has yet been wholly within the limit.

**Nine thousand tenants.** On a running cluster (`crowd`), 9,000 idle ones of 10 GB and 200 tps on six nodes: `fleet
plan` took 0.10 s, and 111 s after the autopilot was switched on they were on three nodes, with no move left to plan.
For generated profiles on 150 nodes (`cargo test --release -p rookery-packer --test plans larkspur -- --nocapture`, on a busy machine),
where a second plan moves nothing. The bound takes partitions to be divisible at will, and keeps room for one failure.

| nodes short of | planned | lower bound | time |
| --- | --- | --- | --- |
| disk writes | 51 | 49 | 0.42 s |
| space | 66 | 65 | 0.76 s |
| everything | 66 | 65 | 0.67 s |
| processor | 54 | 50 | 0.72 s |

**What metering costs.** `pgbench -S -M prepared -c 48` for 12 s on an idle machine: 45,822, 44,547 and 40,786 tps, and
with the timing and the sampling cut out 44,564, 49,657 and 44,373. The medians are equal and the means 5% apart, so
these runs are too noisy to settle it. In a `perf` profile of the same load, the sampling, the whole door and every
reading of the steady clock by any part of the node came to 1.7% together.

## Cutting
`make cuts`, or `scripts/cuts PART` for one part. Each run reads the counters of `rookery db show` around every stretch of
traffic, checks every answer, and audits the database at the end. No answer was wrong. Unless it is said otherwise, each had an idle
virtual machine of its own (AMD EPYC, 4 to 8 cores), shared by four nodes of two threads and the clients, with `--disk fsync=2ms`.
The build had no link-time optimisation. The autopilot was off unless it is named.

**Transactions that cross** (`shares`), in the first 15 s after the cut. *Busiest* is the partition with the most commits, over the
mean. `market` was written after the cutter, to try it on a schema that it had never met.

| workload, closed loop | 4: measured, best, busiest | 8: measured, best, busiest |
| --- | --- | --- |
| `tpcc` | 8.4%, 8.0%, 1.04 | 9.8%, 9.4%, 1.22 |
| `tpcc-disguised` | 8.3%, 8.0%, 1.13 | 9.8%, 9.4%, **1.32** |
| `orm` | 1.9%, 1.7%, 1.01 | 2.0%, 2.0%, 1.04 |
| `market` | 1.6%, 1.6%, 1.01 | 1.9%, 1.8%, 1.02 |
| `circles` | 2.4%, 2.2%, 1.01 | 2.6%, 2.6%, 1.03 |
| `tpcc`, open loop (`RATE=500`) | 8.5%, 8.0%, 1.00 | 9.8%, 9.4%, 1.02 |
| `tpcc-disguised`, open loop | 8.4%, 8.0%, 1.00 | 9.8%, 9.4%, 1.06 |

TPC-C at 8 partitions is at times over the aim of 1.25 in a closed loop. Its terminals are tied to warehouses, so a partition that
answers sooner is sent more. One layout gave 1.20, 1.15, 1.32 and 1.28 in successive stretches with no row moved.

**New rows** (`growth`). While the ORM tenant grew from 3.4 to 16.8 MiB, its share at 4 partitions went from 1.9% to 1.8%. At 8, from
3.3 to 14.9 MiB, it went from 2.1% to 2.0%.

**Against hashing** (`rivals`). Three tenants on the same nodes take turns of 6 s, once to warm up and then three times. These are
medians. Lock waits, lookups that fanned out and server processor time are for each commit.

| workload | layout | tps | p99 ms | lock waits | waited ms | fanned out | CPU us | learned over hash, each turn |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| TPC-C, 4 | learned | 1,942 | 214 | 0.43 | 7.5 | 0 | 2,872 | 2.38, 2.41, 2.92 |
| | hash | 797 | 471 | 0.79 | 21.0 | 0 | 7,201 | |
| | unsplit | 2,350 | 156 | 0.21 | 4.2 | 0 | 1,728 | |
| TPC-C, 8 | learned | 3,269 | 118 | 0.38 | 4.5 | 0 | 1,769 | 3.17, 3.74, 3.08 |
| | hash | 1,030 | 437 | 0.76 | 16.8 | 0 | 5,899 | |
| | unsplit | 3,545 | 97 | 0.20 | 2.5 | 0 | 1,158 | |
| `orm`, 4 | learned | 15,860 | 19 | 0.003 | 0.01 | 0.034 | 341 | 2.04, **1.70, 1.90** |
| | hash | 8,200 | 41 | 0.012 | 0.08 | 0 | 734 | |
| | unsplit | 19,207 | 15 | 0.002 | 0.00 | 0 | 221 | |
| `orm`, 8 | learned | 15,732 | 20 | 0.003 | 0.01 | 0.041 | 361 | 2.27, **1.98**, 2.17 |
| | hash | 7,258 | 38 | 0.013 | 0.11 | 0 | 847 | |
| | unsplit | 18,032 | 15 | 0.002 | 0.00 | 0 | 235 | |
| `market`, 4 | learned | 9,975 | 32 | 0.042 | 0.18 | 0.056 | 601 | 2.60, 2.79, 2.31 |
| | hash | 3,609 | 873 | 0.226 | 21.3 | 0 | 1,593 | |
| | unsplit | 11,786 | 25 | 0.026 | 0.05 | 0 | 348 | |

At 8 partitions `market` gained 2.62, 2.88 and 2.78 times. **`orm` at 4 partitions misses the aim of 2,** where even the unsplit tenant
is only 2.3 times as quick as the hashed one. The attempts are in the [journal](cheap-split-transactions.md).

**Drift** (`drift`, `strangers`), with the autopilot on. These are the shares of successive half minutes.

| partitions | best | after all accounts changed circles | then after a tenth did | re-cuts |
| --- | --- | --- | --- | --- |
| 4 | 2.2% | 54%, 3.1%, 3.1%, 3.1% | 14%, 2.3%, 2.3% | 1 and 1 |
| 8 | 2.6% | 66%, 4.7%, 4.1%, 3.0% | 15%, 2.9%, 2.8% | 2 and 1 |

Those predate the rule that a re-cut must promise a clear gain. With it, on a shared machine, the shares at 4 partitions were 56%, 3.3%,
3.6%, 2.2% and then 15%, 2.3%, 2.2%. At 8 they were 70%, 3.9%, 6.6%, 2.7% and then 17%, 3.5%, 3.6%.
Nothing moved in the steady stretches before and after, nor in two minutes of `strangers`, which has no good cut.

**Outgrowing a node** (`outgrow`): TPC-C with 48 warehouses and 192 clients, on nodes of one core. Three nodes have the autopilot off,
and twelve have it on and are given no command. **The aim of 2.8 times is not shown reliably.**

| where | 3 nodes, tps | what the autopilot did on 12 | 12 nodes, tps | gain |
| --- | --- | --- | --- | --- |
| a shared machine at a load of 40 to 70, pinned | 541, 773, 466; in an earlier run 828, 968 | 6 partitions, then 12; settled in 4 minutes | 2,099, 2,406, 2,371 | 2.4 over the best on three, 3.1 over the best of its own run |
| an idle machine, pinned, before the last changes to the autopilot | 488, 530 | 9 partitions, and was moving to 12 at the end | 1,598 at 9 | 3.1, in one stretch |
| separate machines, about 1 ms apart | 911 to 1,170 | 5, then 12, led from 9 or 10 nodes; cut twice more | 1,237 to 1,450 | **1.3** |
| the same clusters, `tpcc run --batched --clients 288` | 2,520, 2,082, 2,416 | | 3,091, 3,400, 3,835 | **1.5** |

We have not found what limits the last two; hot rows that are held across round trips are the first suspect. While rows move, half of the
transactions cross. On machines whose network took over half of their one core, the tenant was not split at all, since no node seemed full.
Those runs were stopped before their audit, as was one of three earlier ones that stayed at five partitions and gained 1.5 to 2.2 times.

**A million transactions over a million families** (`million`): 9.3 s, 1.0 GiB, and 3.25 bytes for each listed family.

**Tracing** (`tracing`). `circles` unsplit, six runs with `--tracing on` and six with it off, in turn: 17,248 against 17,167 a second.
No cost can be seen, among runs that range from 16,167 to 18,066.

## Cells
### Simulated: 100 to 1,000 nodes
    make scale SCALE="--tenants-per-node 100"     # half an hour on one core, and 3.4 GB

Whole nodes in three zones, with the autopilot on. They join by themselves, and every tenant is created through the root. One
tenant for every two nodes is a *probe* that commits once a second, and at each fault connects anew through any node of the fleet.
The others are idle, and have no tables. Figures are for each second, and count what is sent. One seed was run at each size.

| phase | nodes | a node: messages / kB | busiest node and second | most links | a controller: messages / kB / CPU ms | probes served, nodes up |
| --- | --- | --- | --- | --- | --- | --- |
| at rest | 100 | 713 / 39.5 | 4933 / 4350 | 99 | 2606 / 2121.3 / 354.9 | - |
|  | 300 | 725 / 39.7 | 6236 / 4461 | 107 | 2795 / 2176.1 / 394.3 | - |
|  | 1,000 | 759 / 42.8 | 6937 / 5279 | 125 | 2644 / 2478.7 / 475.5 | - |
| a zone down | 100 | 502 / 14.1 | 3112 / 551 | 87 | 1277 / 153.5 / 54.6 | 2 s |
|  | 300 | 467 / 11.9 | 852 / 24 | 97 | 498 / 11.2 / 53.1 | 2 s |
|  | 1,000 | 525 / 15.3 | 3615 / 1371 | 123 | 768 / 104.6 / 65.1 | 3 s |
| a zone back | 100 | 742 / 31.1 | 2502 / 354 | 99 | 978 / 81.4 / 55.7 | 2 s, 1 s |
|  | 300 | 715 / 32.0 | 1575 / 329 | 121 | 740 / 73.7 / 61.6 | 2 s, 1 s |
|  | 1,000 | 802 / 35.4 | 6144 / 1745 | 153 | 1009 / 90.5 / 71.3 | 2 s, 1 s |
| a controller down | 100 | 643 / 16.7 | 1024 / 46 | 98 | 692 / 22.3 / 27.3 | 1 s |
|  | 300 | 634 / 17.0 | 1011 / 343 | 126 | 708 / 21.3 / 36.0 | 2 s |
|  | 1,000 | 706 / 18.9 | 1429 / 240 | 160 | 767 / 30.0 / 56.9 | 2 s |
| the root, all three down | 100 | 1466 / 26.1 | 2119 / 42 | 99 | - | 2 s |
|  | 300 | 895 / 19.3 | 2332 / 115 | 128 | 732 / 16.5 / 34.1 | 2 s |
|  | 1,000 | 806 / 20.5 | 4491 / 439 | 166 | 794 / 35.3 / 50.4 | 2 s |
| every node back | 100 | 965 / 69.5 | 3078 / 1121 | 99 | 1022 / 82.6 / 34.0 | 1 s, 1 s |
|  | 300 | 927 / 83.8 | 2908 / 1717 | 113 | 1064 / 90.9 / 32.4 | 1 s, 1 s |
|  | 1,000 | 1036 / 96.2 | 3429 / 1855 | 134 | 1095 / 106.0 / 46.9 | 1 s, 1 s |

A node's traffic is nearly all pulses within its cell, and the 1,000 nodes formed nine cells of 106 to 119, which is most of why
it is a little higher there. No fault raised a node's mean of messages much above twice its value at rest. Every probe that kept a majority was
served with the root down, and in the end every acknowledged commit was there. CPU is that of the simulating computer, which was
shared and busy. The first cell's controller, which is also the root, did about as much as the others at rest. It does more while tenants
are created, since it sees every name: 123,000 messages a second against 33,000, at 6,000 creations a second. Just after the fleet formed
some nodes had up to 299 links, since every newcomer dials the twelve that it is told to join.

With 1,000 tenants for each node (`make scale`), one cell of 100 nodes and 100,000 tenants took five minutes and 2.8 GB:

| phase | a node: messages / kB | busiest node and second | the controller: messages / kB / CPU ms |
| --- | --- | --- | --- |
| at rest | 651 / 20.9 | 4487 / 4134 | 1050 / 555.9 / 334.9 |
| a zone back | 755 / 146.6 | 2620 / 3307 | 1383 / 866.5 / 296.0 |
| every node back | 932 / 477.9 | 2833 / 13345 | 895 / 270.0 / 153.7 |

A node that restarts asks its peers about each of its replicas, so those bytes grow with its replicas and not with the fleet.

**With 1,000 nodes and a million tenants, the faults are not recorded here:** the run had not reached them when this was written.
Creating the tenants took 35 simulated seconds, 45 minutes of one core and 27 GB. Over the next 83 s a node sent 702 messages and 33.5 kB a
second, against 637 and 29.3 in the one cell above. A controller sent 1,005 and 761 kB and took 278 ms, against 785, 649 and 262.

To fit in one computer, the simulated mirrors of a cell share equal records in memory and one copy on disk
(`sim/src/stack/sql/scale/shared_mirrors.rs`), and idle tenants are created without a password.

### One machine: 100,000 tenants on five nodes
    rookery local up --dir D --nodes 5 --node-cores 3 --node-memory 8GiB
    rookery-bench tenants --dir D --tenants 100000 --creators 32 --rows 10 --busy 500 --idle-seconds 70,85 --wake 500

On 16 cores of a 32-core machine whose other cores ran fault tests, with the data in `/dev/shm`, so flushes cost nothing. One run.
Each tenant has a table of ten rows, and 500 commit once a second. Every answer was checked.

| | p50 | p99 | slowest |
| --- | --- | --- | --- |
| create, the first 1,000 | 11.0 ms | 19.3 ms | 24 ms |
| create, the last 1,000 | 11.7 ms | 25.7 ms | 36 ms |
| a busy tenant's commit | 1.6 ms | 8.5 ms | 204 ms |
| connect to a sleeping tenant and query it | 4.7 ms | 9.9 ms | 22 ms |
| the same after all nodes were killed | 5.0 ms | 13.9 ms | 15 ms |

A node held 398 to 628 MiB and used 11 to 32% of a core, the busy tenants included. After all five were killed, all were up again in 11.4 s.

### One machine: 300 node processes
    rookery local up --dir D --nodes 300 --zones 3 --cell-nodes 30 --node-cores 1 --node-memory 256MiB
    rookery-bench cells --dir D --tenants 3000 --busy 100 --seconds 4

On 12 cores of a shared machine, with the data in `/dev/shm`. One run. The nodes were up in 8 s, as nine cells of 30 to 35 and one of 11,
and held 12.5 GiB in all. The busy tenants commit five times a second through the one address, and a commit's time includes its retries.
All 54,027 commits were there in the end.

| | done after | p50 | p99 | slowest |
| --- | --- | --- | --- | --- |
| nothing fails | | 18 ms | 641 ms | 1.1 s |
| 24 tenants change cells | 6.7 s | 20 ms | 318 ms | 2.5 s |
| a cell's directory is killed, all three | 1.6 s | 9 ms | 118 ms | 1.5 s |
| the root is killed, all three | 3.3 s | 9 ms | 338 ms | 3.2 s |
| a node comes back with an empty disk | 18.6 s | 77 ms | 435 ms | 2.2 s |
| a zone of 100 nodes is killed | 0.4 s | 3 ms | 178 ms | 0.4 s |
| and started again, one by one | 37.7 s | 5 ms | 53 ms | 0.2 s |

*Done* is when every tenant with a majority had connected anew and committed, and after a start, when all nodes were up as well.
This shows serving and healing, and is far outside the limit: the nodes took 7 to 10 of the 12 cores, mostly for pulses, at about a
thousandth of a core for each peer. **With cells of 100 the run did not finish** in its five minutes on an idle 32-core machine. The nodes
were up in 6 s and then kept 28 cores busy, which is what their pulses would take. These figures, and the simulated ones above, are from before
pulses became rare in large cells. An idle node of 100 now takes [2% of a core](fewer-packets.md#heartbeats), and this run has not been repeated.

## Queries on grown tables
`make bench-queries`, on a build from before format 14. One run of each, on 18 cores.

| time: geometric mean; worst; how many are over 5 | 20,000 rows | two million |
| --- | --- | --- |
| alone, over PostgreSQL's | 1.58; 5.6; one | 1.69; 5.9; one |
| beside a neighbour, over PostgreSQL's | 1.47; 3.5; none | 1.90; 10.5; three |
| split, over whole | 1.67; 5.3; one | 1.41; 4.0; none |

At two million rows, the furthest behind PostgreSQL are counting a whole table and deleting a day's orders. Splitting slows claiming jobs and pages the most.

# One database, before 0.3.0
This stood in docs/benchmarks.md. It was tried again with the shipped build of a1a074bd, on a machine whose other cores were saturated. Two runs of select-only gave 34,175 and 14,041 tps, and PostgreSQL 22,330 and 17,448, so it was stopped.

Three nodes with default settings, beside PostgreSQL 15 with two standbys and quorum commit, direct and behind PgBouncer. All three copies share 8 cores of an idle
AMD EPYC virtual machine, and the client has 8 others. **Loopback, data on tmpfs,** and a flush of 2 ms. Each side has its best number of clients, and three runs of
20 to 40 s in turn, with another workload running on other cores. Runs so short pay for less compaction and vacuum than the command's 60 s.

![Throughput and CPU of Rookery, PostgreSQL and PgBouncer](one-database.svg)

| workload | side | clients | median tps | worst | CPU for a commit, µs | retried |
| --- | --- | --- | --- | --- | --- | --- |
| select-only | Rookery | 512 | 89,851 | 81,187 | 78 | |
| | PostgreSQL | 128 | 127,030 | 118,845 | 63 | |
| | PgBouncer | 64 | 41,405 | 38,759 | 160 | |
| simple-update | Rookery | 512 | 15,572 | 14,649 | 468 | |
| | PostgreSQL | 128 | 11,812 | 11,635 | 515 | |
| | PgBouncer | 256 | 8,139 | 7,941 | 904 | |
| tpcb-like | Rookery | 256 | 9,298 | 8,775 | 746 | |
| | PostgreSQL | 128 | 6,914 | 6,865 | 864 | |
| | PgBouncer | 256 | 4,749 | 4,719 | 1,491 | |
| TPC-C | Rookery | 64 | 2,182 | 2,148 | 2,785 | 0.0% |
| | PostgreSQL | 32 | 1,651 | 1,622 | 3,376 | 13.4% |
| | PgBouncer | 32 | 1,292 | 1,262 | 4,758 | 13.1% |

pgbench runs at scale 100 on skewed keys, at read committed on PostgreSQL. TPC-C has 16 warehouses, and is serializable. For pgbench, PgBouncer pools
transactions, so its clients use the extended protocol, where the others use prepared statements. For TPC-C it pools sessions.

These figures are through the cluster's shared port, so two thirds of Rookery's connections were forwarded. The command now connects to the leader, where a database's name leads.
`make bench-cpu` takes these peaks and the main job's CPU at 15,000 tps. With `EARLIER=OTHER/rookery` it runs two builds in turn, and compares the median times of transactions of 4 and of 40 exchanges.

The ratios depend on the setting. **Across a network, a lone read takes two round trips to PostgreSQL's one,** so the same clients get at most about half its rate ([why](early-rounds.md)).
[On another machine](first-figures.md), with shorter runs, PostgreSQL was level in simple-update. PgBouncer pooled sessions there,
and reached 0.54 of direct PostgreSQL in select-only and 0.93 in simple-update.

**The tails.** The same command and setting: TPC-C in an open loop at about 1,155 tps, which is 70% of PostgreSQL's median. Each side's three runs are in the same order in both columns.

| side | p99, ms | p99.9, ms |
| --- | --- | --- |
| Rookery | 67, 59, 60 | 92, 85, 83 |
| PostgreSQL | 152, 420, 36 | 244, 706, 61 |
| PgBouncer | 531, 50, 182 | 755, 86, 329 |
