# After an undrop, a namesake stayed the latest under that name

**Found by.** An independent test of the operator's tools.

**How it showed.** `--at latest` by address, or after another drop, gave the rows of a database that had had the name meanwhile. So it did after an
undone rewind, if the backup that followed had failed. A moment at which that other state had served gave this one's rows.

**Cause.** Only a new backup shows that a database has its name again. One was ordered only after a rewind, and only once.

**Fix.** A backup counts as the latest only while no other tenant has a later one under that name, so the schedule takes another until it has. A
restore prefers the tenant that the cluster knows to have had the name last, and refuses a moment that was another's.

**Test.** `a_database_that_is_brought_back_is_the_latest_again_and_lacks_the_moments_in_between`.

**Cost.** None.
