# A carried transaction planned without statistics

**Found by.** Running `tests/sql/rookery` with each statement's transaction carried.

**How it showed.** A join read the whole of its large table, and looked each row up in the small one. Without the move it did the opposite.

**Cause.** A table was sampled at the leader where the transaction began. One that has handed over refuses, and that was taken for an empty sample.

**Fix.** It asks whoever leads now, with the request that a split tenant already sends to its other partitions.

**Test.** `no_statement_of_a_whole_tenant_minds_being_carried`.
