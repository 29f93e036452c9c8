# What the simulator tries, and what it looks at

**Problem.** A simulator finds only what its workload reaches and its checker can see. The first one
had a `split` workload below SQL and a `sql` workload on whole tenants, so no run had the control plane
splitting a tenant that SQL was using. Its crash test struck after each disk job, at the node that did
the job, so the gateway was never the victim.

## Reaching more
- Two thirds of `sql` runs split, by declared layouts of every placement, while another client creates
  indexes, rewrites tables and sets sequences back. Nodes are drained. Every run ends by dropping its
  tenants in the middle of a move and a fault, after which no store may hold a key of theirs.
- **The checker stayed as it was, and the SQL changed.** One step has several *manners*: a read is also
  put as a lookup by an indexed column, as a join that gathers a list from child rows, and as an update
  that fails its CHECK, whose error shows the row. An append is also put without RETURNING. Counters
  with a checker of their own were the other option; those would have had no edges to the rest of the
  history, and a value seen too early is only wrong in relation to that.
- A *stampede* puts six clients on one row and takes the leader away in their midst, since clients that
  pause rarely queue behind a commit (H5).

## Seeing more
Clients cannot see a stranded row, a copy that differs, or a lock on a key that they never use. So the
audit also reads every index at every partition's leader (`sim/src/remains.rs`).

Before its tenants are dropped, a `sql` run waits until the partitions that were merged away have left no replica and no key.

A run has a limit on simulated time and on polls. Without one, a request that never returned stopped a
sweep without saying which seed it was.

## A crash at every step
A step is now one poll of one task, since code between two awaits cannot be told apart from outside. The
node that took the step crashes, and after a disk job, also all nodes. `make crash-points` tries every
one, and `make test` about twenty of each, with every disk job of those below SQL. While the victim of a commit is still down, a client must be
able to take every lock.

| operation | steps | crashes tried |
| --- | --- | --- |
| a commit across three partitions | 154 | 182 |
| the same, of copied rows | 152 | 179 |
| the same, in SQL through a gateway | 184 | 217 |
| a move of rows | 491 | 566 |
| a split, by the control plane | 1,120 | 1,264 |
| a merge, by the control plane | 1,468 | 1,656 |
| a move of a replica | 339 | 392 |
| the same, by the control plane | 778 | 852 |

None of the 5,308 failed, on the first run. It took 76 s on three threads of a shared machine.

This is one schedule of each operation. Two faults in one operation are left to the random seeds.

## Speed
The aim was 100,000 seeds in ten minutes on 24 cores, which is seven a second on each. It was missed.
On twelve threads of a shared machine, each ran 4.9 to 5.6 seeds a second of `kv`, 3.1 to 3.7 of `split`
and 1.2 of `sql`, in three runs. A seed is about 200 simulated seconds.

Dice and clocks lost their locks, a message became a timer instead of two tasks, and SQL clients got a
pool, since hashing passwords was a tenth of that workload. `World::step` fell from 10% of a profile to
about 1%. The new faults and the deeper audit took the gain back. What is left is flat, but for copying
the 9 MB transactions that a third of the seeds have, and those are the only ones that spill.

**A wrong guess.** That sweeps find what review would. A stale sequence needs a leader that is replaced
and unaware, with values reserved, and an anchor that still routes to it. No seed had all three, and
reading the requests against R1 took minutes. It went the other way too: the worst bug here, a rollback
that never reached a partition, was read past, and failed one seed in five.

**A sweep runs in batches.** The first sweep of several thousand `sql` seeds took 122 GB and was killed. A simulated
node's parts refer to each other, so a seed's nodes are never freed. `scripts/sweep` gives each process 50 seeds.
