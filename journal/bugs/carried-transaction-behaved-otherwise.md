# What a carried transaction did only at its former leader

**Found by.** Independent tests of locks, of splits and of a record of clients' requests, and review of the fix.

**How it showed.** After a move, a row that an UPDATE had named and not picked was skipped by SKIP LOCKED. `pg_export_snapshot()` got 40001. `nextval` ignored the transaction's own `setval` of a sequence with a CACHE.
A wait behind an idle writer was refused or prolonged wrongly, and sizes stayed as they were at the move.

**Cause.** Each changed or read only the memory of the former leader.

**Fix.** From format 8 the stand-in is told of downgrades, listed writes, standings and exports, and sends its sizes before each statement. A former leader draws no cached values.
A client hears that its locks are freed only once the stand-in has freed them (FORWARD-4), and a successor asks after a holder's anchor before it refuses a lock.
A snapshot that was taken before a move can be exported after it, but still not imported.

**Test.** `routing::carried_locks`.

**Cost.** A carried transaction pays up to two more round trips for each row that it inserts or tests by key.
