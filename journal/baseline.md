# The baseline

The tag `baseline` is **0e127a4**, the first version that did the whole main job: tenants arrive, are split by their workload, are
packed by what they use, and are protected from each other. Later versions are measured against it. It is no naive
first draft. It already holds the early speed work, such as [lent hot rows](lending-hot-rows.md), [witnesses](witnesses.md) and
[the one-round commit](one-round-commit.md), so gains over it are smaller than gains over the first code that ran.

## Its figures
Three copies on 8 shared cores with a 2 ms flush, in short runs on a busy machine ([the setting](first-figures.md)).

| workload | tps | servers' CPU for a commit | over PostgreSQL's tps |
| --- | --- | --- | --- |
| select-only | 60,033 | 109 µs | 0.31 |
| simple-update | 14,547 | 421 µs | 1.00 |
| tpcb-like | 10,024 | 644 µs | 1.12 |
| the same on one hot row | 1,414 | 1,730 µs | 6.9 |
| TPC-C, 16 warehouses | 2,048 | 2,917 µs | 0.86 |

A tenant split four ways cost 1.28 to 1.74 times the processor time of a whole one. An idle tenant took 13 KiB. On one idle machine, in
one run, `scripts/packing fleet` had its 3,000 tenants on four nodes and was still emptying one, with a worst p99 of 24 ms.

## The fixed fleet
`scripts/larkspur` defines it: Larkspur's mix for 3,000 tenants, sending about 1,300 transactions a second, of which four also run 1,800
[batched](orders-and-round-trips.md) orders a second on 21 warehouses. The largest outgrows a node, and the autopilot alone splits and places. Each node
is a virtual machine of its own, in one of three zones, pinned to two of its three cores, with 8 GiB and `--disk fsync=2ms,iops=500,mib=100` over
memory. The third core is for the network, which is a tunnel with round trips of 0.7 to 0.9 ms. Two more machines each run half of the clients.
The machines' speeds differ, by up to a factor of two. Neither build was optimised across crates. Minutes count from the first traffic. The
two rows of 17f82d8 are one cluster. No run found a wrong answer or wrong data.

| build | nodes | measured | worst order tenant's p99, ms | other tenants over the limit |
| --- | --- | --- | --- | --- |
| baseline | 12 | three single minutes, from the fifth | 84, 1,527, refused | 17, 116, 80 |
| baseline | 15 | one minute, the ninth | 9,139 | 72 |
| 17f82d8 | 12 | three single minutes, from the fifth | 47, 1,037, 112 | 15, 9, 12 |
| 17f82d8 | 12 | eight minutes, from the eleventh | **46** | 17, all of which wake now and then |
| 2eb5503 | 8 | the last half minute of seven and a half, just after the split | not told apart | 13, order tenants included |

**No row is wholly within the limit, so neither build has its number yet.** The baseline was far from it on 12 nodes and on 15: it went on
splitting, cutting again and relieving, and after ten minutes had not settled. The later build, on 12, kept every order tenant and every
tenant with lasting traffic within the limit for eight minutes, with the largest in four partitions. Four of those nodes were nearly
empty, and the packer wanted 7 or 8. The run on 8 is a poor test of that: it began in the midst of a move
from an idle spell, and ended a minute after its split.

A tenant that wakes sends so few transactions that its p99 is its slowest, and its first includes logging in and preparing
statements. That takes 37 ms for the median such tenant here, so a single hiccup puts one over.

## What this says of a larger fleet
- **Load comes before the split.** The largest tenant was refused or far behind for two to three minutes, until its rows had moved. They
  move at the pace of an overloaded node. On 8 nodes it was six minutes, probably since a tenant whose replicas are moving is not split.
- **Moves are felt across a network.** While nodes were emptied, a few small tenants stalled for 0.1 to 1.1 s. On one machine none does. We
  guessed at handovers that time out after a second, but none of 473 did. [handing-over.md](handing-over.md#stalls-across-a-network) has what was found later.
- **A young fleet must not pause.** Its hours are means, and mostly empty. After 90 s without traffic, split tenants are merged and nodes emptied.
- **Load with the autopilot off.** With it on, a tenant was still split once late in its load, by a layout cut from no real traffic.
- **Thinly spread work is dear.** On fifteen nodes an order cost 1.8 ms of processor time on a whole tenant and 3.7 on a split one,
  and the tunnels took half as much again as the nodes. At those prices 60,000 a second need 160 to 330 cores that are never idle.
