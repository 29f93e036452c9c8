# What binds the fleet across a network

**Problem.** On separate machines the main job had never been within the limit, and PostgreSQL did better. Names had since taken
the second hop away, and nobody knew what was left.

**The load** is `rookery-bench fleet run --tenants 9000 --shops 60000`, on twelve virtual machines of four cores and four of eight for the clients.
The account of it that we had gives no split between the 40 large tenants and the 480 small ones, nor their sizes. We chose four fifths for the large,
and 20,000 accounts each, before any run. PostgreSQL gets the stronger reading of "machines in threes": twelve primaries, each with two standbys, and tenants placed
by their true peaks. The machines differ from hour to hour, with a round trip of 1 to 3.5 ms under load, so only neighbouring rows compare. All of these are single runs of 40 to 150 s.

| at 60,000 tps | over the limit, of 520 | PostgreSQL, in turn | where they were |
| --- | --- | --- | --- |
| 819d9f9, autopilot off | 5, and then 15 and 42 | 10 | on two nodes, in the two runs where we looked |
| the same 20 minutes later, with up to 9% stolen and no fair shares | 136 | | 124 on three nodes |
| first autopilot, after it had packed the idle fleet | 222 | 70 | four nodes led all 40 large tenants |
| first autopilot, on a new fleet | 285 | 70 | it never settled |
| shared packets and lazy followers, autopilot off | 37 | 5 | all on the node that led 8,700 tps, and none on those with 6,600 |

## Wrong guesses
Both sides had stalls of 60 to 130 ms, so we guessed at the disks, or at the host pausing a machine. We logged every flush over 15 ms and every gap of a
real-time thread on each core. Of 51 seconds with late transactions, four had either. Nor was it compaction, which did not run in the worst spell that we profiled. Keeping freed memory
(`dirty_decay_ms:-1`) took away nearly all page faults and no latency: 229 over, beside 205.

## What it is
The late tenants of a second were those of one node, for seconds on end, while that machine was 37% idle. Its workers then waited in the kernel's
run queue for as long as they ran, or longer (1.3 to 1.7 s of each second, over four threads). Handing a job to a thread took 0.3 to 0.9 ms where it had taken 0.1, and a commit went from 8 ms to 22. So **these machines
are full at about 65%**. Presumably an idle virtual core is slow to wake, and is passed over; we did not confirm that. The network's tunnel takes about a third of what is used.

Two things follow. Load must be even, by what each machine can do, and soon: that is the [autopilot](../docs/packing.md)'s part. And utilization is
concave in load. A node that led 900 tps was 45% busy and one with 5,000 was 65%, since packets and wakings are shared as load grows. A price for each
transaction that is drawn from the mean says that no node has room.

## What is left at 60,000
With load made even, 8 to 22 tenants are still over, where PostgreSQL has none ([the runs](benchmark-runs.md#the-main-job-on-separate-machines)). On the first balancer they were all large ones, and we guessed that they were those
that it kept moving. With calmer thresholds it still moved leaders in most rounds, since a node's utilization wavers by 20 points or more, and 15 were over. We then guessed at compaction, and put RocksDB's
threads in the idle scheduling class: 22. So the cause of the wavering is not known. A transaction takes twice as long as PostgreSQL's at the median, so the same spell costs it more of the limit. In the first of those runs the
first ten seconds were the worst, as one node's backlog from the warm-up drained.

## Lazy followers
Every commit was applied three times, each with its own write of the replica's state, and a follower woke a thread for it. Nobody reads a follower's rows. It now
puts ordinary commits off, up to 16 KiB or two seconds (`multiraft/src/replica/backlog.rs`). Both bounds are there for failover, which must apply them first.

The rival was to make each write cheaper, with RocksDB's insertion hints for each index (`memtable_insert_with_hint_prefix_extractor`). That was one option in a string, and was
never committed. Processor time for a commit in `rookery-bench scatter` over 9,000 tenants, in runs of 15 s in turn, on two virtual machines:

| µs | neither | hints | lazy followers | both |
| --- | --- | --- | --- | --- |
| first machine | 886, 498 | 989, 576 | 767 | 610 |
| second | 923 | 978, 810 | 842 | 892 |

The machines' own speed changed by more than any of it, and a third was worse still. Hints showed nothing. Lazy followers are kept for the work that they are
seen to avoid (a test counts 30 writes at the leader and at most 3 at a follower), and **these runs do not prove a gain**.

**Not built:** applying a leader's small batches on the worker itself. It would save two wakings for each, but the store can stall, and would then hold a worker.
