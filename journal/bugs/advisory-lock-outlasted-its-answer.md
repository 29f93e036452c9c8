# A carried transaction's advisory lock outlasted the answer to its end

**Found by.** The simulator, whose stories had to pause before they tried the lock.

**How it showed.** After a move, `pg_try_advisory_xact_lock` was refused though the holder had been told of its commit or its 40001.

**Cause.** Only a rollback waited for the stand-in to end. A commit without writes did not, nor did an error that ends the transaction at once. A split alone did no harm, since a refusal first asks the holder's anchor.

**Fix.** FORWARD-4 holds for every step that ends a carried transaction. One that keeps a view at a second leader, through a move, a split and a further move, has a stand-in of its stand-in. The first waits for the second to end.

**Test.** `an_advisory_lock_is_free_once_the_end_of_its_transaction_is_answered`.

**Cost.** Those ends take one round trip more.
