# A split never ended under steady writes, or while a table was reloaded

**How it showed.** Databases of 6 and 20 MB, which split in a second when idle, had not after 45 s of updates of large rows, of large batches, or of `TRUNCATE` and `INSERT`. Reads were slowed meanwhile.

**Cause.** The throttle raised the fence for one batch at a time, so every client got a transaction in between two batches. If those wrote more than a batch, no round got shorter, and nothing stronger followed.
A round with a bulk copy never counted as stalled, and nor did a handover that found too much to do.

**Fix.** Each of those is now a *stall* (MOVE-8). The first drops the pace, as before. Every further one doubles a delay, which each transaction must have lasted before it begins to write (`transaction/src/repartition/throttle.rs`).
A tenant has a bounded number of transactions, so some delay is enough for any load, and nobody has to know beforehand what a write will cost the move. Readers do not wait. The delay is a lease, and ends with the move.
If 20 s is not enough, the move is called off, with the reason. A throttled tenant's statements no longer count towards the p99 that paces copies, or their waiting would slow what they wait for.

**Test.** `a_move_ends_though_its_tenant_writes_faster_than_it_catches_up`, `a_move_ends_though_tables_are_reloaded_again_and_again`, `a_bulk_copy_that_is_no_smaller_than_the_last_is_a_stall`, and for calling off `a_move_is_called_off_rather_than_abort_a_reader`.

**Cost.** All of a throttled tenant's writers wait, also those of other tables, for up to a few times what it takes to catch up with one transaction of each client. The delay does not fall until the move ends.
A transaction that is waiting at the handover gets 40001, unless that is its first statement, which the gateway runs again. One that has read and waits may find its reads changed, and get 40001 too. One new request and one new field are sent; nothing stored changes.

**Attacked.** An independent review split and merged on real processes under deletes, read-then-write, long transactions, repeated `CREATE INDEX`, rows of 1.5 MB, 150 clients and reloads of 10 MB, the deletes and reloads also with a round trip of 10 ms.
Each ended within 25 s, with the right sums. A throttled statement heeded `statement_timeout` and a cancel, though not `lock_timeout`. The delay ended with a cancelled move, and with one whose leader was killed.
Steady `COPY` broke it twice: [rounds grew](rounds-grew-under-inserts.md), and [the bulk copy chased the appended rows](bulk-copy-chased-new-rows.md). Both are fixed.
The second fix [slowed some writers for nothing](bulk-copy-of-wide-rows-stalled.md), as a later review found, and that is fixed too.
