# A statement waited anew for each soft lock, and behind transactions that had nothing to do with it

**How it showed.** In a new database, a plain read waited for up to 22 s among 30 clients that idled inside transactions. (With pauses of 0.8 s that was reproduced at 17 s.) A query of a table that nobody used waited for 8 s.
Vendure with 32 shoppers had statements of 15 s in its first wave, and lost checkouts at the refresh of a cache.

**Cause.** Three, all in waits that are there only because too little is known.
1. Each lock had its own [limit](serial-queue-without-bound.md). Those who gave up on the serial lock after 8 s queued as long again for the update lock on a row that all of them only read, and again for each further row.
2. One whose wait for any update lock expired took no more at all, not even on the rows that it was known to write.
3. A new query queued for the serial lock whatever its tables were.

**Fix.** 1. A statement's waits for update locks count together, and for a lock that is a mere guess its wait for the serial lock counts too. 2. An expired guess ends only the guessing.
3. The serial lock knows which indexes its holder and its waiters use. One that only guesses, and shares none with them, goes on after 1 s (SOFT-5), and asks again at its next statement.
Two such queries of one table do share it, and keep their turns: they may be the first two checkouts. The lock table is not touched, so no answer changes (SOFT-1).

**Test.** `a_query_of_a_new_kind_does_not_wait_as_long_again_for_each_lock`, `a_transaction_that_has_given_up_a_guess_still_takes_the_update_locks_that_it_needs`,
`a_query_of_a_table_that_nobody_else_uses_does_not_stay_in_a_queue_that_moves`. The last fix also ends the waits of two earlier tests, so `tests/mended-bugs` takes it out along with theirs.

**Cost.** A new kind of transaction that has used up its 8 s reads without the locks that it would only have guessed at, so two of them can abort each other sooner. The requests for the serial lock and a statement's advice
carry more. Nothing stored has changed. Speed was not measured.

**Measured,** once each, on a machine whose load was three to four times its cores, with the shop and the cluster at a higher priority than that load. The 30 idle clients' longest read fell from 17 s to 8 s whole, and to 10 s split.

| | before: failed | longest statement | now: failed | longest statement |
| --- | --- | --- | --- | --- |
| Vendure, 32 shoppers, whole, 300 checkouts | 0 | 9.1 s | 0 | 11.3 s |
| Vendure, 32 shoppers, split, 150 checkouts | 0 | 18.6 s | 0 | 14.0 s |
| Redmine, 8 writers, whole and split, 100 visits each (before, without that priority) | 0 | 3.5 s | 0 | 2.4 s |
| Redmine, 32 writers, whole, 96 visits | | | 1 | 9.0 s |

**What is left.** `make shops` still does not pass with 32 shoppers. Vendure's longest statement is now a payment's read of the stock of a popular product. Payments keep that for half a second when split, and some 25 are in the queue, which moves all the while.
A read that went on sooner would be shown a count that those ahead replace, and its checkout would fail. So a limit of 10 s there would only turn waits into lost checkouts, and [the wait was kept](../../tests/known-issues/isolation/crowd_waits_its_turn_at_a_popular_row.py). It takes shorter transactions to end it.
Without that priority, the earlier build lost 9 of Vendure's 150 checkouts and 10 of Redmine's 128 visits with 32 writers, and statements took up to 30 s and 23 s.

**Attacked.** An independent review read the fix, and ran first crowds and mixed loads of new kinds on whole and split databases, on real processes. It found no wrong answer, and [two faults of a first crowd](first-crowd-gives-up-together.md). It did not run the shops, and only read the rule for unrelated queries.
