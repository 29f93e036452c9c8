# An application's own `SELECT 1` was taken for its pool's check

**How it showed.** After a leader had moved, a client with no check and no retry, which sent `SELECT 1` once in forty statements, got FATAL
57P01 for it.

**Cause.** `SELECT 1` counted as a check once other work had followed it three times in the session's life.

**Fix.** It counts only if it and the three before it came where a checkout could begin: after at most four transactions, or after a longer
pause than any since the last check. An application that itself sends it exactly so still cannot be told from a pool.

**Test.** `select_1_is_a_pools_check_only_where_a_checkout_could_begin`.

**Cost.** A saturated pool that checks with `SELECT 1`, and whose checkouts have many transactions, is retired later or not at all, and its
statements are forwarded meanwhile. Not measured.

**Attacked.** An independent review sent the probe twice in a row, once in forty statements, and got FATAL 57P01 again: the second came
after no transactions, and so hid that the first had come amid other work. Now a probe that is out of place ends the run at once
(`two_probes_in_a_row_are_no_pools_check`).
