# An UPDATE by key waited for ever for a row that it would not pick

**Found by.** Review of [the waits that remain](../waits-that-remain.md#left).

**How it showed.** Behind an idle writer of row 1, `UPDATE t SET x = 5 WHERE id = 1 AND x = 2` had no answer in 50 s, though `x` was not 2. PostgreSQL answers at once.

**Cause.** Only a scan that leaves its claims to a later step would read around an idle writer.

**Fix.** A lookup with further conditions does too, and then claims the rows that it picks.

**Test.** `a_search_that_picks_none_of_an_idle_writers_rows_comes_before_it`, `a_row_that_is_named_by_its_key_is_waited_for_and_claimed_if_it_is_picked`.

**Cost.** None measured.

**Still open,** each with [a test](../../tests/known-issues/isolation/write_waits_for_rows_that_it_would_not_pick.py). A row that only a join leaves out is waited for: the scan would have to run the plan above it, without locks, to know.
And a writer with over a thousand locks no longer lists its writes, so all that it has searched is waited for. Its buffer could tell, but that is with its session, and for a carried transaction at another node. Neither was written.
