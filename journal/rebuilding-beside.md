# A new layout is built beside the old one, and then handed over to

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

**Decision.** The third (`coordinator/src/relayout.rs`). The first two were not built.

## How changes are caught
Following the Raft log would hold it from being truncated for hours, and a new leader may not have it. A set of keys in the leader's memory
is lost in a failover, and with it the whole copy. So *applying* an entry notes each key that it writes, in the same batch, at every replica
(`partition/src/shadow.rs`). It is the one place that all writes pass, and it adds nothing to the log.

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
