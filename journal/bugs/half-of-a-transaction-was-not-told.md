# Nothing said that a database might show half of a transaction

**Found by.** Review of what `fleet forget` gives up.

**How it showed.** Two disks of one partition of a split database were forgotten, or it was restored from set-aside files. It showed half of a transaction. The operator had been told only that commits might be lost, or nothing.

**Cause.** [One half is on no disk](../going-on-by-proof.md#half-of-a-transaction-after-two-of-a-partitions-disks-are-lost), and that has no fix. The answers did not tell a split database from a whole one.

**Fix.** Only of the silence. Both answers have `may_be_torn`, and both commands print it. They say what may be, and so name whole states too.

To name only those that are torn, each partition would have to store, with each commit across partitions, a count for each of its partners. That was not built.

**Test.** `a_forget_names_the_split_databases_that_may_show_part_of_a_transaction`, and each restore in `sim/src/stack/sql/disposal.rs`.

**Cost.** None.
