# Short changes that only held a large table threw its pass away

**Found by.** An independent test of [revisions](../revisions.md). No release had it.

**How it showed.** `ATTACH` or `CREATE INDEX` of a large table began again for ever, or got 40001 in a block, beside a job that now and then read the tree and truncated a sibling, or made a table that refers to it.

**Cause.** Such a job does not wait for the table's claim, and raised its revision. The change compared that after its pass.

**Fix.** Revisions count only while a statement can start over. In any case it must hold all the entries that it would have to in the present catalog.

**Test.** `large_tables::a_pass_outlasts_a_change_that_has_only_held_its_table`.

**Cost.** None.
