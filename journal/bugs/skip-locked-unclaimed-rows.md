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

**Attacked.** An independent review left each of 30 statements open beside a worker, and compared with PostgreSQL. Three more causes of skipping were mended. `ON CONFLICT DO NOTHING` hid the row that it met. `LOCK TABLE` from `SHARE` up hid all
rows: SKIP LOCKED now goes past that lock, or waits for `EXCLUSIVE`. And a worker that skipped a floating row kept the locks that it had taken at the partitions before the row's own, so others went on skipping it. The row's partition is now
found and asked first, which costs a round trip (`skip_locked_keeps_no_lock_on_a_row_that_it_has_skipped`).

What it left open, and wide tables, are in [skip-locked-unpicked-rows.md](skip-locked-unpicked-rows.md).
