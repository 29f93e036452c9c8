# Deleted rows stayed on the bill

**How it showed.** A table was dropped, the directory's leader restarted within half a minute, and the database stayed idle. It was billed for the table from then on.

**Cause.** A size reaches the ledger only with a reading, which is sent once and waits in memory. If it is lost, the size before it stands until the database is next used.

**Fix.** Whenever a reading may have been lost (a new term, a node that comes or goes, a booking that failed), the next booking asks the nodes what their replicas hold, and lowers the sizes that are too high. No database is woken.

**Test.** `rows_that_were_deleted_leave_the_bill_though_the_reading_of_that_is_lost`.

**Cost.** After such an event each node reads one key for each of its replicas, at most every half minute; not measured. One new message.

**Attacked.** An independent review read the fix and reran the script. It found nothing. If only a lagging replica answers, a size can be lowered too far until the next reading, which is in the customer's favour.
