# A copy of a partitioned table lacked a subtable's rows

**Found by.** An independent test.

**How it showed.** `CREATE TABLE AS` or `REFRESH` waited for a transaction that gave a subtable new storage, and then succeeded without that subtable's rows.

**Cause.** They plan before they lock, and start over if an entry that they read has changed. They read only the root's, which the change had locked and not written.

**Fix.** What a change locks, it [writes](../revisions.md) (C5). A statement starts over if a table that it changes or reads has another revision.

**Test.** `held_entries::a_copy_that_waited_for_a_subtables_new_storage_has_its_rows`.

**Cost.** One more write for each entry that a change holds.
