# Orphans that an earlier release left were never found

**Found by.** Review of the fix for cascades.

**How it showed.** After the upgrade a foreign key still passed for valid, and a dump could not restore it.

**Cause.** Only indexes were verified.

**Fix.** A table's foreign keys are checked along with its last old index. A broken one becomes NOT VALID, and `VALIDATE CONSTRAINT` then names an
orphan. That [missed some tables](orphans-were-missed-without-an-index.md).

**Test.** `a_foreign_key_that_format_7_broke_is_no_longer_called_valid`, on a backup by 021c5893.

**Cost.** One more pass over each such table, once. Format 9 has its steps.
