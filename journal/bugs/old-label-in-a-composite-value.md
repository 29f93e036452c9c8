# An old label in a composite value spoiled a dump

**Found by.** An independent test of the fixes for stored definitions.

**How it showed.** After a `RENAME VALUE` under a release before format 8, composite values still showed the old label, and their table's rows did not restore from a dump.

**Cause.** A stored enum has its rank and its label. Those releases wrote plain columns again, but not rows within columns.

**Fix.** The rank is still right, so a column of rows that hold enums gets the present labels as it is read. Nothing stored has to change.

**Test.** `a_name_and_a_label_that_an_earlier_release_left_behind_are_found_and_dumped`, on a backup of 021c5893.

**Cost.** A scan that reads such a column is filtered at the anchor, on one thread. It was not measured.
