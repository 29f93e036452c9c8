# A migration that first searched its table never committed

**Found by.** An independent test.

**How it showed.** Beside a few inserters, `UPDATE ... WHERE c IS NULL` and then `SET NOT NULL` got 40001 at every attempt.

**Cause.** An insert holds the table's entry while it waits for the searched range. The change then closes a cycle, and whoever closes one is aborted.

**Fix.** A writer that waits for such a change, where PostgreSQL would not make it wait, is aborted instead.

**Test.** `large_tables::a_change_that_has_searched_its_table_is_not_aborted_for_an_insert_that_waits`.

**Cost.** Such a writer begins again, or gets 40001 in a block. A cycle across partitions is still broken by age.
