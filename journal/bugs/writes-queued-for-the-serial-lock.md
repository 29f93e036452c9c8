# NOWAIT, SKIP LOCKED and plain writes queued for the serial lock

**How it showed.** Once any transaction had read and then written a row of a table, those statements waited 2 s behind a transaction that had read another row, whatever `lock_timeout` was.

**Cause.** A statement that was not yet familiar was suspected of every upgrade that had been seen in its tables, though its transaction had read nothing that it could upgrade.

**Fix.** Until a transaction has made a plain query it is suspected of nothing, and takes the serial lock only if its own kind has had near misses, which always involve a query.
A statement with `NOWAIT` or `SKIP LOCKED` asks for no soft lock at all. Only soft locks are left out, so no answer changes (SOFT-1).

**Test.** `a_write_or_a_lock_does_not_wait_for_a_transaction_that_has_read_another_row`.

**Cost.** The searches of a transaction's first writes take no update locks until they have been seen to need them. Not measured.

**Attacked.** An independent review only read this fix and ran its test, and found nothing.
