# An index on an expression kept a deleted row's entry, or lost another row's

**Found by.** Independent tests of the planner and of functions.

**How it showed.** After `SET extra_float_digits = 0` and a `DELETE`, `count(*)` still counted the deleted rows. With a unique index on a function
that depends on the time zone, or whose inner function was replaced, a `DELETE` hid another row and let its key be taken twice.

**Cause.** A row's entry was found by computing it again, and whatever had that key was removed unseen.

**Fix.** A computed entry is looked at first, and must point to the row. If it does not, or the formula fails, the index is searched for the entry
that does. A GIN index cannot tell whether it has found all of a row's entries, so it may keep some, and its readers always fetch the row and test it
again.

Keeping each row's keys beside the row would need no search, but every build of an index would have to write every row, and old indexes would need the
search all the same.

**Test.** `tests/sql/fickle_indexes.slt`.

**Cost.** One more read for each entry that is removed from an index with an expression. A statement reads and locks the index until it finds the
entry in three cases: the formula has changed its answer; an index on one of the tenant's functions is being built concurrently; both a part and the
predicate call such a function, and the row is left out.
