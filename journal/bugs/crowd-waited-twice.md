# A statement in a crowd could wait 30 s twice

**Found by.** The simulator, with fifty shoppers at one row.

**How it showed.** A read took a minute. The test's bound had been widened to allow that.

**Cause.** The wait for the serial lock did not count against that for an update lock, if a conflict was expected.

**Fix.** SOFT-4: a statement has one limit for both.

**Test.** `a_crowd_that_is_too_long_for_the_bound_loses_only_those_who_have_reached_it`, with its bound of 32.5 s again.

**Cost.** In a crowd whose turns take 30 to 60 s in all, some get 40001 who would have had their turn.
