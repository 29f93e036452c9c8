# SKIP LOCKED skipped rows that were locked and not picked

**How it showed.** A row was skipped behind an `UPDATE` that had looked it up by its key and found it not to match, behind `LIMIT 1 FOR UPDATE` at each partition but the one whose
row was given, and behind a mere read if its table had over 60 columns.

**Cause.** A scan that expected to keep its rows claimed them before it knew. And the marks that tell a claim from other locks were whatever bits a table had to spare.

**Fix.** A claim by key whose row fails its test becomes a read lock on the same columns (`transaction/src/contention/conditional.rs`). So all that was read stays locked, and nothing was written under the
lock that goes. If a join or a sort may drop the row, the lock is marked as taken in passing, and is waited for. A claiming scan reads no further ahead than it is asked, and across partitions it
first looks without locks for how far that is. It then locks and reads that stretch as ever, so the look decides no answer. The marks have bits of their own (`kv/src/columns.rs`), which are not stored.

**Test.** `skip_locked_gives_a_row_that_another_has_locked_and_not_picked`, `skip_locked_tells_a_read_from_a_claim_in_a_table_of_any_width`.

**Cost.** Columns share lock bits from the 60th, where they did from the 64th. Two transactions that each fail to match one row, and then write it, now deadlock with 40001 where they took turns. Across partitions, a row that
fails its test and a `LIMIT ... FOR UPDATE` each cost a round trip. One more request between nodes, `Op::Unclaim`. Not measured.

What this left is in [cursor-read-ahead.md](cursor-read-ahead.md) and [undone-locks-stayed.md](undone-locks-stayed.md).

**Attacked.** An independent review compared with PostgreSQL which rows stay locked after 25 statements that test a row twice, or lock or write it and then fail to match it, whole and split. No claim was lost. One waits where
PostgreSQL gives rows, as documented: `LIMIT` over a sort of rows found by key. Eight kinds of queue with six workers, one of 69 columns, gave no job twice and had no new error. Loans and copied rows were only read.
It found one cost: on a split database, a subquery `FOR UPDATE` under an outer filter and `LIMIT` now takes round trips for each row. Over 20,000 rows that took more than 6 s.
