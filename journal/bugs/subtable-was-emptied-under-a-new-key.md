# A subtable was truncated, dropped or detached under a new foreign key

**Found by.** An independent test.

**How it showed.** The statement waited for a transaction that added a foreign key to the root. Both committed, and the valid key had orphans.

**Cause.** It was judged by the catalog from before its wait. The new key had locked the subtable's entry and not written it.

**Fix.** What a change locks, it [writes](../revisions.md) (C5). So the statement starts over, and is refused.

**Test.** `held_entries::a_subtable_keeps_its_rows_under_a_foreign_key_that_came_first`.

**Cost.** A foreign key to a partitioned table writes the entry of each subtable.
