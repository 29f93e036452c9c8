# A carried transaction that was lost kept its locks at other partitions

**Found by.** The simulator, once other changes had shifted its schedules.

**How it showed.** In a split database, the successor of a transaction's anchor crashed. Its rows elsewhere stayed locked until its idle client spoke again.
And just after a merge had aborted a transaction and its client had been told, `pg_try_advisory_xact_lock` could still find its lock taken.

**Cause.** A transaction counted as carried even once its stand-in was known to be lost. And a database of one partition asks no other anchor whether a holder has ended.

**Fix.** Such a transaction is ended as after any failover. A holder from a partition that a merge has left out is waited for, for half a second.

**Test.** `a_carried_transaction_is_lost_with_either_of_its_nodes_and_frees_its_locks`, `a_writer_that_a_split_aborts_keeps_its_advisory_lock_until_it_is_told`.

**Cost.** That half second, for each try of such a lock while it is held.
