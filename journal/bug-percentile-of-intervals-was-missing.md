# `percentile_cont` of intervals was said not to exist

**How it showed.** The median of a column of intervals got 42883, as a misspelt name does.

**Cause.** That overload was missing, and the list of what PostgreSQL has built in does not have an ordered-set aggregate's arguments in the order that the binder asks with.

**Fix.** The overload is there, for one fraction and for an array of them.

**Test.** The end of `tests/sql/functions.slt`.

**Cost.** None.
