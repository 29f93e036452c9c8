# A split aborted short transactions that each wrote thousands of rows

**Found by.** An independent test of [an earlier fix](split-aborted-short-transactions.md).

**How it showed.** Transactions of a second or two got 40001 from a split.

**Cause.** A fence waited for them, and then had 160 ms to catch up with what they had written. Slowing them did not help, since the next fence let them all write at once.
So at the longest delay no transaction was spared.

**Fix.** MOVE-6 and THROTTLE-5. A forced fence has 8 s to catch up, and takes large rows too. No delay ends a transaction's youth.
An index that was filled anew cannot be caught up with under a fence. So at the longest delay, a transaction that is expected to write waits before its first query, where it can begin again unnoticed.

**Test.** `short_transactions_outlast_a_split_however_much_they_write`, with many rows, large rows and new indexes.

**Cost.** The last fence can hold new transactions up for 8 s beyond its wait. After three such fences in vain the split is called off, where it would have ended by aborting the writers.
