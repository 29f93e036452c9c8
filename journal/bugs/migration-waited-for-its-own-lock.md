# A migration waited for its own lock

**Found by.** An independent test.

**How it showed.** A transaction read the catalog, took `LOCK TABLE`, and changed that large table. It got 40P01 at every attempt, though it was alone. So it was after a change that was rolled back to a savepoint, or a change of a sibling subtable.

**Cause.** Four functions locked entries, and only one recorded that. So the change went beside writers, and its transaction apart waited for it.

**Fix.** One function locks entries, and records them (C6).

**Test.** `large_tables::a_change_does_not_wait_for_the_locks_of_its_own_transaction`.

**Cost.** None.
