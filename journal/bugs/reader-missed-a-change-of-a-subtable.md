# A reader did not notice that a subtable had got new storage

**Found by.** An independent test.

**How it showed.** A transaction saw a room free, gave way to `REINDEX` of a subtable, and booked the room after another had. In a split database a lone query lacked rows beside such a change.

**Cause.** Both do without their locks for a while, and then compare the entries that they have read. That is the root's alone, which the change had locked and not written.

**Fix.** What a change locks, it [writes](../revisions.md) (C5). The readers compare bytes, and needed no change.

**Test.** `held_entries::a_reader_that_gave_way_to_a_change_of_a_subtable_cannot_write`. The lone query goes through the same comparison, and has no test of its own.

**Cost.** A reader that gave way to a change which only held its table now gets 40001 if it then writes, as it does for one that altered it.
