# An INSERT that had been answered was run again, with another result

**Found by.** Independent tests of drivers, of locks, and of a record of requests.

**How it showed.** In a database split by workload, a row was missing after "INSERT 0 1" and "COMMIT", or had another value than its notice gave.
`EXCEPTION WHEN OTHERS` caught a lock timeout that nobody had set.

**Cause.** A transaction that had inserted a header was begun again at the partition of its next row. The runs were compared only by the rows that
they sent, and the second gave up waits by a lock timeout.

**Fix.** The shortcut is gone. Only a query that did nothing but send rows is taken again. Gateways and leaders both refuse to replay a write, so one
new build on the way is enough.

**Test.** `a_header_is_committed_as_its_client_was_told_wherever_its_entries_are`.

**Cost.** A transaction that begins with a header commits across partitions unless it happens to begin at its other rows. [Moving its header](../headers-that-move.md) was tried since.
