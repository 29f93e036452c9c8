# `SKIP LOCKED` allowed write skew, and showed half of a commit

**Found by.** An independent test.

**How it showed.** In five ways.

- Two calls of a function each found no row, and each inserted one.
- In a split database, a search of an index missed a new row, and closed its batch.
- With one slow link, a worker missed a producer's job and read its counter.
- A query saw a producer's job, and not the commit of the worker that had missed it.
- A worker skipped a row that another had only reserved. The project's own model had shown that.

**Cause.** The shortcuts skipped the validation unless they were told otherwise. A search counted as the transaction's last until a client was answered. Only the table's rows were watched, and its entries can lie elsewhere. Each partition's watch was renewed as of its own answer. Views take no locks, so nobody knew of them. A reservation counted as a lock.

**Fix.** [Each shortcut now needs proof](../skip-locked-with-proof.md).

**Test.** Those of `routing/queues_in_order.rs`, of `locks/onlookers.rs`, and the model's `only_locked_rows_are_skipped_and_none_is_left`.

**Cost.** See [the decision](../skip-locked-with-proof.md#cost).
