# A move changed what SKIP LOCKED skipped, and what a rollback freed

**Found by.** Independent tests of locks and of a record of clients' requests, and review of what they found.

**How it showed.** After a move, SKIP LOCKED silently skipped the free rows between another's 70,000 claims, where it should give 54000. `ROLLBACK TO` no longer freed a `LOCK TABLE` from before the move.

**Cause.** Only the locks were carried, and not which of them were spans, what those had replaced, or which table locks were unused.

**Fix.** From format 8 each transaction's `LockHistory` goes along. The export names every field of the lock table, so a new one cannot be left out unnoticed. The ranges that a move makes of very many locks
count as spans, and keep to one savepoint each. A history for which the entry has no room is cut down: SKIP LOCKED then gets 54000, and no rollback undoes the span. Before format 8 is in force, it is as it was.

**Test.** `routing::carried_locks` tells each story with a move after each line. The lock table's own stories and random rollbacks run with a handover after every step, and `routing::carried_scripts` moves the leaders under each statement of `tests/sql`.

**Cost.** The last entry of a term is larger by a few bytes for each lock, and by at most as much as 262,144 locks for the rest.
