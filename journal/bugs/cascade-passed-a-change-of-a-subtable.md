# A cascade moved a row past a change of its new subtable

**Found by.** An independent test.

**How it showed.** `ON UPDATE CASCADE` moved a row to a subtable that was getting an index or a constraint. Both committed. The index lacked the row, a unique one let a duplicate in, and a check was broken.

**Cause.** The cascade locked only the subtable that it began in, and took the other's writer without a lock.

**Fix.** It locks the table that the key was declared on. A writer is given out only under a lock on its table or an ancestor, which is asserted (C6).

**Test.** `held_entries::a_cascade_waits_for_a_change_of_the_subtable_that_it_moves_a_row_to`.

**Cost.** A cascade into a partitioned table waits for a change of any of its subtables, as other statements do.
