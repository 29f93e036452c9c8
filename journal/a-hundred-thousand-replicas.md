# A hundred thousand replicas in a gibibyte

**Problem.** `rookery-bench tenants --tenants 100000`, on three nodes of 1 GiB, had stopped at tenant 86,301 with "no leader", and about 990 MiB resident at the directory's leader.

**What it was.** The stop did not recur, in a run at a load average of 100 on 32 cores. Memory is not enforced there, so we put it down to that node's silence on a starved machine.
The memory did recur: 1,060 MiB while the tables were being filled. By jemalloc's sampled heap profile, near that peak:

| MiB | |
| --- | --- |
| 236 | raft-engine's index. Each group has room for 31 entries and a map's node for its one key, however idle it is |
| about 160 | 29,000 replicas in memory, where the node's count is 5,461 |
| about 170 | the store's caches, which are nearly empty on the other two nodes |
| about 70 | the mirror, and the evicted replicas' records |
| 24 | the autopilot's census |
| about 135 | the rest of the heap |
| about 200 | the program's text, and pages that are partly free |

**Wrong guesses.** Huge pages are not used, and the autopilot's state is small. Keeping idle replicas costs about 35 MiB of this. The excess was older: no replica was evicted within a minute of its use, so a sweep
kept a minute's worth, and a quicker build sweeps more tenants in a minute.

| option | |
| --- | --- |
| evict followers after 15 s and leaders after 30, on a node that has twice its count | **built.** A leader cannot go sooner: a silent transaction touches it only every 15 s, and its sequences are given back within 25 |
| check billed sizes without decoding all ledgers at once | **built.** By their types they take about 120 MiB, after any missed reading |
| shrink the block cache when the process nears its limit | it held 73 MiB here. Not built |
| a smaller index in raft-engine | it needs a fork of the library. Not built |

Quick builds on a busy machine, one run each, with two cores and 1 GiB for each node, ten rows a tenant and 32 creators. Both ended with every answer right. MiB resident:

| | peak: the directory's leader | the others | 85 s idle: the leader | the others | after a restart |
| --- | --- | --- | --- | --- | --- |
| 1de146b7, with the profiler on | 1,060 | 821, 829 | 907 | 681, 696 | 397 to 431 |
| earlier eviction, with followers after 5 s | 923 | 718, 739 | 828 | 603, 626 | 392 to 448 |

A second run with 5 s **failed** at tenant 34,898, with "the transaction was lost in a failover", and a peak of 851 MiB. The machine was short of memory, and in the other runs filling a tenant had taken up to six seconds. We did not prove the cause.
But an evicted follower forgets its leader, so two of them can elect another under a transaction that has been silent. Followers therefore wait 15 s. **That was not measured again,** nor was the gain from the ledgers.
The remedy would be for an evicted replica to remember its leader.

**Left.** An evicted replica costs 3.4 to 3.9 KiB, so these take two fifths of such a node. A cache that busy tenants filled would not fit beside them.
