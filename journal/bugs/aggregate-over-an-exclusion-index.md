# An aggregate over the index of an exclusion constraint panicked

**How it showed.** With `EXCLUDE USING gist (room WITH =, nights WITH &&)`, `SELECT count(*) FROM stay WHERE room = 1` got XX000.

**Cause.** To see whether its input is sorted, a grouping sliced off the index's parts that are fixed. A GiST index lists no parts as ordered, though that of a constraint can be searched.

**Fix.** They are skipped, and not sliced.

**Test.** The end of `ranges.slt`.
