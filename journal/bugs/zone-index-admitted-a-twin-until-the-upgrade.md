# A unique index on a zone's local time admitted a twin until `fleet upgrade`

**Found by.** An independent test of the upgrade.

**How it showed.** Between the roll and `fleet upgrade`, a unique index on `at AT TIME ZONE 'Europe/Oslo'` took a second row for an instant in 1960. An upsert of another instant overwrote the first.

**Cause.** The new build [computed other keys](oslo-had-berlins-history.md) than those that the index held, and that nodes of the old build still wrote.

**Fix.** Until format 9 is in force, writers give a unique or exclusion index the keys of the zones' former histories. So it refuses just what it refused before the roll. The first write after the upgrade builds it again, as before.
Its comparison with the table no longer passes it, since a statement from before the upgrade may still be writing former keys.
An independent test of the fix found that the first write did not build an index again whose only zone was in its predicate. Now it does.

**Test.** `a_unique_index_on_a_corrected_zone_refuses_twins_before_the_upgrade_and_after`, and `a_unique_index_whose_predicate_has_a_zone_is_built_again_by_the_first_write_after_the_upgrade`.

**Cost.** After the upgrade, or a restore of an earlier backup, no query reads such an index until its table is written or reindexed.
Two rows that only the corrected history makes equal are still admitted until the upgrade, as the earlier release admits them. The rebuild reports them.

**What is left.** An index that reaches a zone through one of the tenant's functions still does all this until the upgrade. Its body is planned apart from the index, and the plan is shared with queries, so the
former history would have to be a state of the run and a part of each plan's key. That was weighed by reading, and not built.
