# In a new database, transactions that read, thought and wrote got 40001

**How it showed.** Two clients each read a row, paused for a quarter of a second, and wrote it. The first visits failed, as Redmine's did while it loaded its code.

**Cause.** All that kept two transactions of an unknown kind apart was the serial lock, and a kind that had not been seen to write lost it after 100 ms for each waiter.

**Fix.** A query that has never been seen takes an update lock on all that it reads, and any update lock is kept through a pause of 1.5 s. The serial lock is lost as soon
as before, so only those who want the same rows wait longer. Update locks decide no answer (SOFT-1).

**Test.** `the_first_transactions_of_a_new_database_may_think_between_reading_and_writing`.

**Cost.** Of two open transactions that read the same row, each with a query that is new, the second waits 1.6 s and not 0.1 s. A longer pause than that still costs a 40001, and so does
a blind write to the row during the pause, until the kind has been seen to write often enough. The advice that is sent to other partitions has one more field.

**Attacked.** An independent review only read this fix and ran its test, and found nothing.
