# An undone span stopped guarding what was read, if `LOCK TABLE` came after it

**How it showed.** Under a savepoint, a transaction read 256 ranges `FOR UPDATE` and then took `LOCK TABLE`. After `ROLLBACK TO`, another could at once change the rows that it had read, which is not serializable.
It came with [the undoing of locks](bug-undone-locks-stayed.md), and was in no release.

**Cause.** A span is undone before other locks. It left no lock for reading, since the lock on the table covered that. But nothing had been read under the lock on the table, so it was then freed.

**Fix.** A lock on a table that may be freed covers no lock that is undone.

**Test.** `an_undone_span_guards_its_reads_though_a_later_lock_on_the_table_is_freed`.

**Cost.** None is expected. Speed was not measured.
