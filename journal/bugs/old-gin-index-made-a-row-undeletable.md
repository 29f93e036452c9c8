# An old GIN index made a row undeletable

**Found by.** An independent test of upgrades.

**How it showed.** While a GIN index from before format 6 was being filled, `DELETE` and `UPDATE` failed with 22P02 on a row for which its expression
fails.

**Cause.** The row's former terms were computed in order to remove them, and the error was passed on.

**Fix.** A row whose former terms cannot be computed has none to remove ([as for any fickle formula](expression-index-kept-a-deleted-row.md)).

**Test.** `tests/sql/fickle_indexes.slt` deletes rows under a GIN index whose function fails.

**Cost.** None.
