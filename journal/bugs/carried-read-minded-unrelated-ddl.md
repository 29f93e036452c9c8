# A second move aborted a carried read if another table had just changed

**Found by.** Review of an earlier fix.

**How it showed.** 40001, if a leader moved between the lock of a read and its fetch, and any part of the schema had changed meanwhile.

**Cause.** The next stand-in refused a view whose catalog was not the caller's.

**Fix.** It refuses that only for a read of the catalog. Rows are read under a lock on their table's definition.

**Test.** `a_carried_read_goes_on_under_a_third_leader_and_another_catalog`, `carried_reads_outlast_further_moves_while_other_tables_come_and_go`.

**Cost.** None.
