# NOWAIT waited for a range

**How it showed.** `LOCK TABLE ... IN SHARE MODE NOWAIT`, and `FOR UPDATE NOWAIT` over a range, waited for as long as another transaction that had inserted a row stayed open.

**Cause.** Only the table's entry, or the rows that existed, were tried without waiting. The lock on the range came after, and always waited.

**Fix.** The range itself is tried (`try_lock_range`), and 55P03 is the answer if a running writer is in the way. A scan with a limit looks for how far it will read, tries that stretch, and keeps within it. It holds the
same locks as one that waits.

**Test.** `tests/sql/rookery/nowait.slt`.

**Cost.** Where PostgreSQL gives rows past another's uncommitted insert, this is 55P03. One more request between nodes, `Op::TryLockRange`. Not measured.

**Attacked.** An independent review saw `nowait.slt` wait until it was stopped on a build without the fix. Lone sessions ran 4,700 `NOWAIT` and `SKIP LOCKED` queries straight after their own commits and rollbacks, during 19 splits and merges, and
none failed or skipped. With stalled disks one did: see [answered-commit-counted-as-a-claim.md](answered-commit-counted-as-a-claim.md).
