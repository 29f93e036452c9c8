# A new layout is built beside the old one, and then handed over to

Its shadows now [hold only differences](moving-differences.md). The rounds, the notes and the fence are as told here.

**Problem.** [Carrying rows in small transactions](moving-rows.md) was chosen on paper, and measured badly: 3.7 MB/s for one table,
0.4 MB/s for an ORM's schema, and 83% of transactions crossing meanwhile. It is bound by round trips, and every key has two owners
while it lasts. One mechanism has to serve first splits, re-cuts and merges, with rows that are placed by their parents.

**Options.**

1. *Divide a partition where it lies,* at each replica, and then move whole replicas. Nothing crosses the network until the packer
   wants it to. But hashed and floating rows are interleaved, so dividing is a rewrite of every row, which each replica must do alike
   while the log goes on. A child's place depends on a parent that another partition may hold. And a merge or a re-cut needs the replicas of
   several groups brought together first, and two logs stopped at one place. It serves the first split, and little else.
2. *Copy only the rows that change owners,* catch up, and hand over. It writes the least. But those rows must then be present and
   invisible, first at their new owner and afterwards at their old one. For a floating row only a mark in the row can say so, which every
   read must heed. And the old owner deletes them one by one, which leaves tombstones among all that stayed.
3. **Rebuild each index that changes, whole, as a *shadow* at every partition that is to have it,** catch up, and hand over. Rows that
   stay are copied too. In return the handover swaps one key prefix for another, the old index goes with one tombstone, so does a move
   that is abandoned, and no reader knows that anything is going on.

**Decision.** The third (`coordinator/src/repartition/relayout.rs`). The first two were not built. The old mover is last in 3952e30, and 2d7ea62 removes it.

## How changes are caught
Following the Raft log would hold it from being truncated for hours, and a new leader may not have it. A set of keys in the leader's memory
is lost in a failover, and with it the whole copy. So *applying* an entry notes each key that it writes, in the same batch, at every replica
(`multiraft/src/repartition/shadow.rs`). It is the one place that all writes pass, and it adds nothing to the log.

Keys are noted in numbered *rounds*. A round is closed everywhere before any of its rows is read, and is then never written again. So there is
no note to clear and no race in clearing it. Catching up does not replay: it reads the row as it is now, wherever it is, and makes the shadows agree.
A floating row that has gone from one source to another needs no order between their logs.

An index that is dropped, or that adopts a bulk load, is noted as *replaced*, and copied again. The move begins by calling every index replaced, so the
first copy and a `CREATE INDEX` in the middle are one case. The catalog is an index like the rest. Sequences, outcomes and idempotency keys live at the
home, which a tenant never loses, so they do not move. A backup reads the old layout, and knows nothing of the move.

## Two ways of writing
Catch-up is done in ordinary transactions across partitions, which also record the move's progress at the home. So there is no recovery to write, a deposed
leader can add nothing, and the last catch-up and the change of layout are one commit. The bulk copy cannot afford that, since a prepare logs its rows twice.
There each target commits by itself, and keeps a cursor that makes a repeated batch harmless.

## Rows that go with their parents
A child goes where its parent *is in the shadows*, which the source asks of the targets, for a whole batch at once. Working it out from the parent's
present columns would need no messages, but the answer could change between two attempts at one batch, and an unchanged row would then be lost or doubled.
A source remembers the answers, which cannot change while its index is being copied.

## The race
`rookery-bench split`: a chain of three foreign keys, with an index on each, one that is unique and one more; rows of 550 bytes; whole to four partitions.
Three nodes at `--rtt 1ms` *and* the clients shared four cores of a virtual machine whose load was 70 to 100, with the data on tmpfs. One run each.
The old mover's build was fully optimised, and the new one's was not.

| | in small transactions | rebuilt beside |
| --- | --- | --- |
| idle, MB/s (46 and 467 MB, before the last index was added) | 5.2 | 36, and 51 on eight cores |
| 16 clients in a closed loop, 96 MB: MB/s | 2.1 | 8.2 |
| the share of transactions that cross meanwhile | 99.8% | 0.0% |
| throughput meanwhile, of that before | 59% | 74% |
| the longest time in which no transaction ended | 44 ms | 69 ms |

The same closed loop on 977 MB moved 7.9 MB/s, at 63% of the throughput. Both are credited with the bytes of the whole tenant, though a quarter of them end up where they were.

**The aims of 50 MB/s and 80% were missed under load on this machine,** and have yet to be measured on separate ones. Idle, the copy is bound by the processor: about 0.13 s
for each MB over all three replicas, most of it RocksDB's memtables, flushes and compactions. So 50 MB/s takes two cores at each node that holds a replica of everything.
Under load it is bound by the pace, which saw the statements' p99 go from 6 ms to 15 or 25 whenever the four cores were full. Three things were tried, and none made more difference
than the machine's own noise (7.5 to 12 MB/s in all): tolerating 5 ms over calm as well as half of it, bursts of half the size, and slowing only once for one spike. They are kept, on reasoning.

## What was wrong at first
- *Handing over as soon as a round fitted one batch.* That batch was then in the handover's commit, and the pause was 150 to 200 ms. Rounds now go on while they shrink, and it is 60 to 95.
- *A new leader took a full-speed copy for calm.* Its node had been idle, so nothing held the copy back, and its first p99 was one with the copy and the failover in it. Seen as a backlog of 8 s
  after a kill in mid-copy. Such a node now starts from the least rate, and calm follows the p99 down.
- *Emptying shadows before deciding to hand over.* A handover that was given up had then emptied those of indexes that the next round need not copy again. Found by reading.
- ***It lost acknowledged rows.*** A commit applies its discards last, and with nothing to copy, one transaction both emptied the shadow of a drained table and handed over.
  Rows that were inserted under its fence went with the discard. A review found it, and so did one `split` seed in about 3,700. Discards are now committed first (MOVE-7).
- *A partition that was salvaged* could have lost part of a shadow without the move noticing. It now starts again. Found by the same review.
  `a_split_starts_again_if_a_new_partition_is_salvaged_in_its_midst`.
- *The first crash test could not see a missing last catch-up,* since its three writes were over by then. It now writes until the move ends.

## What it costs
- **A re-cut rewrites every index whose placement changes, however few families move.** The old mover read less than twice the rows of a family that it moved, and the test of that
  went with it (2d7ea62). This is the price of the third option, and no promise depends on it. And there must be room for those indexes twice.
- Every write is noted while a move lasts, which is one more insertion into the memtable.
- An entry that goes beside a floating row costs a lookup at every target, so a move to eight partitions is slower than one to four (22 MB/s against 36, idle). Where such lookups are random
  and the table is far larger than memory, they will be bound by the disk. That was not measured.
- Catch-up takes one batch at a time through the home, 35,000 to 70,000 keys a second here. A tenant that writes faster is slowed until a round is short.
- A replica that does not lead has no say in the pace.
