# An index on a constant kept the rows that were deleted while it was built

**Found by.** An independent test.

**How it showed.** `count(*)` read that index, and was too high for good.

**Cause.** A log that records no column stands for a rewrite, and notes no former rows. Such an index reads no column either, and the replay removes entries only by former rows.

**Fix.** Its log records a column that no table has. So it needs no new format, and the writers of earlier builds keep it right too.

**Test.** `large_tables::an_index_on_a_constant_loses_the_rows_that_are_deleted_while_it_is_built`.

**Cost.** None.
