# SKIP LOCKED, with proof

**Problem.** [Its shortcuts](skip-locked-without-waits.md) gave [five kinds of wrong answer](bugs/skip-locked-skipped-its-validation.md). The validation itself gave none.
A worker that touches nothing of a producer's should still be ordered before it, so that neither waits or aborts.

**Decision.** Each shortcut needs positive proof.

- Only a batch, or a transaction that has written nothing, may come before a producer. Being a statement's last search is no proof, so that went.
- "Nothing has changed" is asked of the index that was searched too. In a split database that answer renews no watch, since its parts are of different moments. The shortcut itself is sound: all locks are held before the first part is asked.
- Whoever would skip a row that another has reserved locks it for that one, in the round in which it claims its own. So it is a lock before it is skipped, and nobody waits.
- A writer that has missed a row commits only under a *seal* (`transaction/src/locks/onlookers.rs`).

**The reader.** From the producer's commit to the worker's, the database is in a state that no serial order has. A reader with locks waits for the worker, or is noticed by its watch. One with a view did neither.

| option | verdict |
| --- | --- |
| no writer comes first | producers wait for every worker again, and a long job is aborted by any new one |
| while anyone watches, all readers take locks | every query of a database with a queue waits for its writers |
| any view aborts the workers that have missed a row | one query of another table would do that |
| seal every worker's commit, and validate only if that is refused | one round less, but a snapshot that breaks the seal then aborts workers that have missed nothing |
| **validate, and ask for a seal only for a phantom** | built. Whatever goes wrong with a seal costs only the 40001 that the phantom would have |

While anyone watches, each view lists what it has read when it ends. A seal is granted if none of that is the worker's, and no view from since its search is still open.
Until the worker has been applied, new queries take locks. Another search counts as such a reader for the tables into which the worker has put rows, or two workers could each miss the other's.

## Cost
- A worker whose table has changed reads its range again before it commits. In a split database that is two rounds at least, and one more for a seal.
  In two alternate runs of `outbox` in four partitions, a commit made 1.2 and 1.5 requests, where it had made 0.8. The machine was too starved to tell the rates apart.
- A worker that has missed a job gets 40001 if someone has meanwhile read its rows, or has an open snapshot. So does one whose changes go to a replication slot. Producers then wait for the next searches, as they did in 0.2.0.
- So does every such worker of a split database until format 15 is in force, and its workers race without an arbiter.
