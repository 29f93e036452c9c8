# SKIP LOCKED skipped rows that nobody had claimed

**How it showed.** Six workers that took batches by `ctid` were all told that nothing was left, with nearly all of 3,000 rows to
do. One open writer that had counted the jobs hid them all.

**Cause.** Any lock in the way counted as a claim: a writer's read lock, the place of someone who waits for a range, and the lock
on all that an UPDATE or a DELETE passes over.

**Fix.** Against readers, SKIP LOCKED falls back on a lock that keeps out only writers and other claims (rule L5 in
`plan/scan.rs`). That one goes ahead of those who wait. A lock that was taken in passing is marked, and is waited for (L6). The
marks are spare bits of a lock, so a table of over 60 columns can still have a row skipped that was only read or passed over.

**Test.** `tests/sql/rookery/skip_locked.slt`.

**Cost.** SKIP LOCKED now waits behind an open UPDATE, DELETE or FOR UPDATE whose scan has no index to narrow it. A row that only
a foreign key has locked is given, where PostgreSQL skips it. One more request between nodes, `Op::Claims`. Not measured.
