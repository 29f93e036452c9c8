# A customer stored any amount by declaring sizes below what it held

**How it showed.** With a quota of 10 MB, a customer shrank a full database to one byte and restored copies of it, each of which counted as one byte.

**Cause.** A quota adds up declared sizes, and neither a resize nor a restore compared the size with the contents. A transaction also kept the size
that it began with.

**Fix.** A customer's token cannot shrink a database below what it holds, nor while it is restored. A restore gets at least the size of what its
backup holds. An open transaction takes up a new size at its next step, its commit included.

**Test.** `a_customer_cannot_hold_more_than_the_size_that_its_quota_counts`.

**Cost.** A customer's shrinking needs all the database's partitions to answer. A commit that landed between that count and the change of size
[still got in](commit-raced-a-shrinking.md).

**Attacked.** An independent review shrank databases under open, staged and chained transactions and a `COPY`, and committed eight at once that each fitted alone, whole and split. One case got through: a single long statement that commits
by itself never has a next step, and stored 20 MB in a size of 1 kB. A resize now tells each partition's leader, and a step that outlasts one takes up the new size
([since removed](../resize-is-one-write.md), with its test). So a resize wakes the database, and waits a moment for a partition that has no leader. A leader that it cannot reach is not told.

A second review shrank a database under a query of two statements, a block and `CREATE TABLE AS`, whole and split. Each got 53100.
