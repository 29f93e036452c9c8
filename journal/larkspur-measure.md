# A measure for the fewest nodes

The product's one number had never been measured. `rookery-bench fleet run` started no server and searched for nothing. Its nodes were not pinned, its PostgreSQL had no password
and no round trip, and a waking tenant's p99 was its slowest transaction, so neither side could pass. [docs/larkspur.md](../docs/larkspur.md) has the method. These are the choices.

All figures here are from a machine that was busy with builds. They show that the mechanics work, and say nothing of either side.

## The round trip
| option | |
| --- | --- |
| `--rtt` for Rookery, a TCP relay for PostgreSQL | `--rtt` takes 15 to 20% of a node's CPU, and the relay none of PostgreSQL's. Neither delays TCP's handshake or a name lookup |
| netem | the kernel at hand was built without it |
| one TCP relay for both | it needs two descriptors a connection, under a hard limit of 20,000, and misses UDP and the handshake |
| **a TUN device, whose packets are given back 0.5 ms later** | chosen |

One namespace is enough: a routing rule sends what is bound for a local address out through the device, and `accept_local` lets it back in. A namespace for each node would allow charging
the receiving of packets to that node's cores. It was not built, since both sides are spared that alike. The threads poll every 50 µs, so that no sender pays for waking them.
At 20,000 tps they took about 1.3 cores and the clients 1.7, so eight spare cores should carry twice that. The median round trip was 1.16 to 1.3 ms in most trials, with the probe's own two wakings.

A trap, found by reading and not seen: the kernel limits "port unreachable" answers on any device but loopback. Lookups at a killed node would have waited half a second each, so the resolver is told of the death.

## The disk
`--disk` is inside the thing measured, and PostgreSQL's shim had only a least time for a flush. Now one preloaded library gives both the model of `--disk`, with its queues in a file that a node's
processes share. A build that flushed by other calls would escape it, so a trial with no flush is an error. Control groups were not used: they cannot give a flush a latency.

**The cap of 500 flushes is the most doubtful choice.** One log that flushes for 2 ms never meets it, and PostgreSQL's three logs a node always do (497 a second at 5,000 tps). It was kept because it is
the disk of the other benchmarks here, and PostgreSQL passed under it with a worst p99 of 32 ms. Publish PostgreSQL's figure with `--iops 0` beside the usual one.

The caps on rates are lifted for the load. The time of a flush stays, since Rookery learns its disk from it. Trials begin once the disks are quiet: without that, a first trial after loading 600 MiB had 20 MiB/s of compaction in it.

## Larger than the cache
Followers read no rows, so three nodes have three caches for one copy. Nodes of 4 GiB would need over 4.8 GiB of data, and Rookery loads about 50 MiB a second. Nodes of 2 GiB and 3 GiB of products take a minute.
On more than three nodes the products fit the caches, though a short run leaves those mostly cold. Products are wide, so that loading is not bound by rows, and only read, so that PostgreSQL is not judged by its page images just after a checkpoint.

## The searches
- Plain halving lets one trial that failed by chance halve the result. Three trials at each rate take too long. Repeating only the last pass and the first failure, with a third on a tie, takes seven
  trials, and a test shows that it ends at the right step whichever one trial goes wrong. Trials of 15 s are what then fits in five minutes. They hold few compactions and no checkpoint.
- Draining one node at a time would save loads, but PostgreSQL cannot drain, and a count would inherit the last one's placement. Each count is a new cluster.
- A count passes on either of two trials, and its loss is tried once, so it is less sure than the rate. Repeat the two counts around the result with `--nodes-min` and `--nodes-max`.
- `nodes_in_use` is the product's own word, so the nodes that it calls unused are killed before a last trial.

## Left out
PgBouncer (1.18 has no prepared statements in transaction mode, and a pool for each role would not stay warm), a database for each of PostgreSQL's tenants (7 MB each, 200 GB in all),
several primaries a node (a failover would spread better, but there would be more logs under the one cap), slow reads, and a limit on memory.
