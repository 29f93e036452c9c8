# What the fixes since 021c5893 cost

These are the larger costs. Each [bug's file](bugs/README.md) has its own.

## Speed
Four plain workloads on a whole database show no cost beyond the spread of the runs. These are transactions a second: the median of three runs, and their range.

| | 021c5893 | 2a0c3058 |
| --- | --- | --- |
| select-only | 21,437 (20,610 to 22,187) | 20,974 (20,615 to 21,807) |
| simple-update | 6,758 (6,692 to 7,115) | 6,918 (6,801 to 6,942) |
| tpcb-like | 5,330 (5,195 to 5,343) | 5,546 (4,510 to 5,729) |
| TPC-C | 678 (641 to 689) | 661 (659 to 697) |

The two builds ran in turn, on an idle virtual machine with 32 AMD EPYC cores. Both are plain release builds, without profile-guided optimisation. The host held the processors back for 12 s in the run with 4,510.

    rookery-bench race --dir /dev/shm/race --sides rookery --workloads select-only,simple-update,tpcb-like,tpcc --runs 1 --seconds 15 --trial-seconds 0

An earlier run, of 1bc01329, did not end in 500 s. On a busy machine the same command stalled in an `ADD FOREIGN KEY` whose leader the autopilot had moved, which is a [known issue](../docs/known-issues.md).

Split databases and the following were not measured.

- In a database split by workload, a transaction that begins with a header row [now mostly crosses partitions](bugs/answered-insert-is-run-again.md). The figures for such workloads in docs/benchmarks.md are from before that.
- In a split database, each write under an `EXCEPTION` handler [takes a round trip](bugs/exception-block-catches-hidden-work.md).
- A transaction that was carried over a move [asks its stand-in for every lock](bugs/stand-in-was-not-asked.md).
- Away from its home, a statement of a split database that looks up rows between draws from a sequence [takes a round trip for each draw](bugs/spare-values-outlasted-a-read.md).
- A cursor with `SKIP LOCKED` [reads again what it has passed](bugs/cursor-that-skipped-saw-half.md) at each fetch.
- Assigning to a field [walks the whole row](bugs/assignment-nested-a-row-without-limit.md).
- A cursor [reads row by row](bugs/cancelled-write-destroyed-a-cursor.md) once its transaction has written its table, and `OFFSET` [computes the rows that it skips](bugs/order-of-evaluation.md).
- A `STABLE` function that may reach a volatile one [takes locks](bugs/stable-function-could-not-write.md).
- A committing split database [compares its leaders' clocks](bugs/moment-lacked-an-earlier-commit.md) several times a second, if it is archived.

## Availability
| when | what now happens |
| --- | --- |
| `fleet upgrade` has run | [each old index is verified](bugs/earlier-releases-left-wrong-indexes.md), and one on an expression is not read until then |
| a write of the log fails, or a thread panics | [the node ends](bugs/failed-write-of-the-log-was-outlived.md) |
| a node crashes | the failover comes up to 2 s later, and [statements under way get 40001](bugs/crash-is-sent-on.md) |
| a returning node is short of room | its large replicas [wait with catching up](bugs/returning-node-filled-its-disk.md) |
| a partition has no leader | [a rewind waits or is refused](bugs/rewind-without-a-fence.md) |
| an archive lacks commits | a restore of the latest moment [is refused](bugs/latest-stopped-short-in-silence.md) |
| an import switches | nobody writes [until all rows have been compared](bugs/import-sends-clients-to-rows-not-compared.md) |
| a node restarts while another is away | the partitions that they share [wait for that one](bugs/restart-by-proof-lost-commits.md) |
| a split ends among slow transactions | new ones [wait for up to 5 s](bugs/split-aborted-short-transactions.md) |
| a queue at one row lasts for over 30 s | its tail [gets 40001](bugs/queue-had-no-bound.md) |
| a split database fails over | its new leader [waits up to 100 ms more](bugs/moment-lacked-an-earlier-commit.md) |
| a cell's directory is down | [issued tokens open nothing](bugs/revoked-token-read-where-nobody-knew.md), in any cell |
| a node of the directory is silent | [purges wait with erasing](bugs/purge-at-forgotten-nodes-erased-the-only-replicas.md) |
| the nodes are new, and `fleet upgrade` has not run | an index that uses a time zone [is not read](bugs/zone-index-was-read-before-the-upgrade.md) |
| leaders' clocks differ while a partition is down | the moments of that time [are refused](bugs/moment-was-reordered-in-a-fault.md) |
| `fleet upgrade` from format 8 or earlier has not run | a database whose roles have passwords [is not rewound](bugs/rewind-kept-passwords-of-copied-disks.md) |
| dropped databases take the room | a new one is refused |

## Formats
There are four new ones, 8 to 11. One rolling upgrade brings them all.
