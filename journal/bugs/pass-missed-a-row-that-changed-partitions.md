# A new index lacked the rows that changed partitions while it was built

**Found by.** Reading how a scan without locks is merged, in order to make it quicker. No release had it: it came with format 13.

**How it showed.** A table was split by a column that is not in its key, and updates of that column ran beside `CREATE INDEX` on another. Of 100,000 entries, 40 to 75 were missing, in three builds of three.
A new check, foreign key or `NOT NULL` was passed over in the same way. With the rows spread evenly it did not show in ten builds, since the partitions are then read in step.

**Cause.** The pass reads each partition some way ahead, without locks, and relies on the log for what changes. The log left out updates of columns that the pass does not read.
But such an update can take a row from a partition that has yet to be read to one that has been.

**Fix.** Every update of a floating row is logged (ONLINE-8). The replay reads a logged row wherever it then is, and one that moves again is in the next log.

**Test.** `altering::an_index_has_the_rows_that_changed_partitions_while_it_was_built`.

**Cost.** One more small write for each update of such a table, while a pass runs.
