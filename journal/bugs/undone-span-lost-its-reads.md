# An undone span stopped guarding what was read, if `LOCK TABLE` came after it

**How it showed.** Under a savepoint, a transaction read 256 ranges `FOR UPDATE` and then took `LOCK TABLE`. After `ROLLBACK TO`, another could at once change the rows that it had read, which is not serializable.
It came with [the undoing of locks](undone-locks-stayed.md), and was in no release.

**Cause.** A span is undone before other locks. It left no lock for reading, since the lock on the table covered that. But nothing had been read under the lock on the table, so it was then freed.

**Fix.** A lock on a table that may be freed covers no lock that is undone.

**Test.** `an_undone_span_guards_its_reads_though_a_later_lock_on_the_table_is_freed`.

**Cost.** None is expected. Speed was not measured.

**Attacked.** An independent review read the fix, and ran eight other cases on real processes, whole and split: shared and exclusive locks, updates, `LOCK TABLE` before and after the span, nested and repeated savepoints, and locks from before them.
After each, writes to three of the rows that had been read still waited, and `SKIP LOCKED` gave just the undone rows. Without the fix, two of the cases let writes through. Spans of keys were not tried.
The former loads of the two scripts that changed with this fix are in end-to-end tests, which are as strict.
