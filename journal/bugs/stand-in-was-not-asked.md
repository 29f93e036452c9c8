# A carried transaction doubled unique keys, and lost an update

**Found by.** Independent tests of locks, of splits, and of a record of clients' requests.

**How it showed.** A transaction was open while its leader was moved, and then deleted a range of keys and inserted them again. Later inserts of those keys
succeeded at other partitions. One that read under `LOCK TABLE` and rolled back to a savepoint lost its read's lock, and overwrote another's commit. After two moves and another's DDL, a read got 40001.

**Cause.** It asked its stand-in for no lock within a range that it held. But asking is also how the successor's key map and ceiling hear of a key, how a table's lock is marked as used, and how a view is chosen.

**Fix.** The stand-in is asked for the lock of every read and insert (STAND-IN-3). In a rolling upgrade the former leader may still leave some out. So a forwarded range ends the proofs for its index,
and until format 8 is in force a forwarded table lock counts as used.

**Test.** `routing::absences` and `routing::carried_locks` in the simulator.

**Cost.** A carried statement pays a round trip for each row that it inserts or looks up within a range. At first updates and deletes did too,
and an independent test of the fix measured 16 to 24 s in place of 0.8 s for 200,000 rows.
