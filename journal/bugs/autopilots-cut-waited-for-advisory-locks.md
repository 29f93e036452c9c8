# The autopilot's cut waited up to an hour for advisory locks

**Found by.** `make chaos`, seed 1476996054.

**How it showed.** "A move does not end."

**Cause.** It waited for a moment in which no session held one, as it had to when a change of layout took them away. Since format 7 none does.

**Fix.** It waits only if the locks are not at the home, as in a database that an earlier release has split.

**Test.** `the_autopilots_cut_does_not_wait_for_a_lock_that_outlasts_it`, and that seed.

**Cost.** None.
