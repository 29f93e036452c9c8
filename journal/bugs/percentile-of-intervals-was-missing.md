# `percentile_cont` of intervals was said not to exist

**How it showed.** The median of a column of intervals got 42883, as a misspelt name does.

**Cause.** That overload was missing, and the list of what PostgreSQL has built in does not have an ordered-set aggregate's arguments in the order that the binder asks with.

**Fix.** The overload is there, for one fraction and for an array of them.

**Test.** The end of `tests/sql/functions.slt`.

**Cost.** None.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, arrays of fractions, descending order, times, extremes and nulls. No
difference. `rank` and its three kin WITHIN GROUP get 0A000.
