# A change of cells lost open transactions and listeners

**Found by.** An independent test with a record of requests.

**How it showed.** After `db move --cell`, a transaction that needed another partition waited 5 s and got 40001. A listener that had been in a block was cut off.

**Cause.** They looked for the partition by their own cell's mirror, or by hints from before the move.

**Fix.** A node remembers whose the partitions are that it has seen between cells or in another, and searches for that tenant.

**Test.** `transactions_and_listeners_outlast_a_change_of_cells`.

**Cost.** A name for each of up to 32,768 partitions.
