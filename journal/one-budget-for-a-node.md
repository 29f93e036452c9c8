# One budget for a node's log, and one for its processor

**Problem.** Twenty tenants that each wrote 0.9 MiB a second made 94% of their neighbours' commits late, with a p99 of 5 s, and it never recovered. Five tenants with the same bytes did no harm.
A [rate limit](fair-shares.md) stopped at one and a half times each declared rate, and at 1 MiB a second. Those floors were each tenant's own, so enough tenants passed any knee.

| option | |
| --- | --- |
| no floor for the log | one large statement of a small tenant then holds its locks for minutes. That was a bug once |
| a bucket for the node, filled at its knee | a leader writes to three logs, so each commit would draw on three nodes' buckets. And a probe's knee can be far off, as on a disk that allows bursts |
| let the rate limit go below one | it counts transactions and bytes alike, so shops that write 300 bytes would be cut with those that write 64 KiB |
| a level for each resource, cut by feedback and told like a rate limit | **built.** The knee only caps a log that has been short already, so a wrong one costs nothing until then |

The level passes through three stages: floors, growth, recent use. For tenants that use no floor the first is a dead band of thirteen cuts, which is what keeps a stall of 300 ms from
becoming seconds of throttling. Recent use stops being learned while a budget is cut. Otherwise its slack of a quarter would compound.

Three one-core nodes, disks of 50 MiB a second, 17.5 MiB a second offered, 24 neighbours' connections, a minute each. Quick builds on a shared machine. The first row is a single run:

| the twenty declare | neighbours' commits over 50 ms, before | after | the twenty got, MiB a second |
| --- | --- | --- | --- |
| an eighth of what they send | 94% | 0.4% | 5.5 |
| what they send, three runs of each in turn | 94 to 96% | 0.0 to 0.1% | 4.6 to 5.7 |

**Wrong guesses.** That the debt allowed to a tenant's small transactions, 3 MiB, could stay: twenty such debts are five seconds of overload. It is now three seconds of the tenant's grant.
That one size of cut would do. On a model, cutting by a fifth for being over budget left the log at a third of its knee, since debts delay every answer. That cut is now a twenty-fifth.
That every tenant has a recent use. One that wakes on a full node has none. In an overload, on a host too busy for a sure comparison, 72% of small tenants' transactions were late against 55% before. So their first 50 a second are now spared.

**What stands in the way.** Copies have their own throttle, which follows the same latency but has a floor of 4 MiB a second. They are the relief, so they were left that.
