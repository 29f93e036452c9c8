# An index whose function calls `txid_current()` got 0A000

**Found by.** PostgreSQL's regression scripts, on a split database.

**How it showed.** `CREATE INDEX` and writes failed, depending on where the transaction was anchored.

**Cause.** An index is computed without waiting. Ids come from the home's present leader, which is another node for a transaction that is anchored elsewhere or was carried.

**Fix.** If an `IMMUTABLE` function of the database names `txid_current` or `pg_current_xact_id`, each write and each change of the schema takes its id first.

**Test.** `an_index_may_ask_for_the_id_of_its_transaction_wherever_that_runs`.

**Cost.** In a split database with such a function, every writer goes by the home. A function that only a check calls, or that reaches the id through one that is not `IMMUTABLE`, can still get 0A000.
