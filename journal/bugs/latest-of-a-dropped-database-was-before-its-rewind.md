# `latest` of a dropped database was from before its rewind

**Found by.** An independent test.

**How it showed.** It had been dropped while the backup after the rewind was under way. The restore had the mistake that the rewind had undone, and lacked the commits since.

**Cause.** A dropped state without a backup fell back to its former state's.

**Fix.** It has a stopgap by then. If the place failed and it has none, the restore is refused.

**Test.** `the_latest_of_a_database_that_is_dropped_just_after_a_rewind_is_not_from_before_that`.

**Cost.** None.
