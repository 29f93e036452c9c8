# An index on a corrected time zone missed rows until `fleet upgrade`

**Found by.** An independent test of the upgrade.

**How it showed.** Between the roll and `fleet upgrade`, a lookup by `at AT TIME ZONE 'Europe/Oslo'` missed a row from 1960, and a unique index admitted its twin.

**Cause.** The new build [computes other keys](oslo-had-berlins-history.md) at once, but the index was doubted only from format 9.

**Fix.** Such an index is not read until it is verified, whatever format is in force.

The twin was [mended later](zone-index-admitted-a-twin-until-the-upgrade.md).

**Test.** `an_index_on_a_corrected_zone_is_not_read_before_the_upgrade_is_finished`.

**Cost.** Queries that used such an index scan the table from the roll until `fleet upgrade`.
