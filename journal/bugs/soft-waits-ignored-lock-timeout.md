# Waits for the serial lock and for update locks ignored `lock_timeout`

**How it showed.** With a `lock_timeout` of 300 ms, transfers waited 6.2 s behind a slow reader, in a wait that `pg_locks` showed. It was found by stopping some forty kinds of statement
that waited, on real processes, whole and split, by both timeouts, a cancel request, `pg_terminate_backend` and `db suspend`. The only other that went on was
[`CREATE INDEX CONCURRENTLY` under `lock_timeout`](concurrent-index-ignored-lock-timeout.md).

**Cause.** Only the lock table was told of the setting. These waits have limits of their own, of up to 30 s.

**Fix.** `lock_timeout` shortens those limits. The statement then goes on without the lock, as at any of them, and does not fail: PostgreSQL would not have had it wait at all.

**Test.** `a_wait_for_the_serial_lock_or_an_update_lock_ends_with_lock_timeout`.

**Cost.** A transaction that goes on so may get the 40001 that the wait was to spare it. A statement's advice has one more field. Not measured.

**Attacked.** An independent review ran eight clients' transfers among twelve rows, whole and split, on real processes. The sums were right. With a `lock_timeout` of 300 ms or 5 s none failed. With one of 5 ms, about a quarter got 40001,
besides those that got 55P03. Behind the slow reader, in a split database, a whole transfer took at most 1.9 s.
