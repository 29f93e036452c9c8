# Moving a leader of a split database aborted short readers

**How it showed.** Beside writers that outlast every drain, `READ ONLY` transactions of a tenth of a second got 40001, though no node failed. The promise check reported it as `reader-aborted`.

**Cause.** A drain asked only the transactions that were open when it began to give way. Those of a split tenant go on joining, by waves. The last drain, which aborts the writers, did not wait for
them, and even a drain that had succeeded let one join between its end and the handover.

**Fix.** Every transaction is asked, 40 ms after the drain first sees it. A drain that has ended lets nobody join until the leader has gone, and they then join its heir. Before writers are aborted,
all readers are asked at once and waited for, for at most half a second (`transaction/src/transfer/handover.rs`).

**Test.** `a_drain_has_late_readers_give_way_and_then_lets_nobody_join`, `a_handover_that_aborts_writers_first_has_readers_give_way`.

**Cost.** A forced handover holds the tenant up for as long as its readers take to give way, which is five round trips. One that needed over half a second was still lost, [until later](slow-readers-were-aborted-in-the-end.md). Not measured.

**Attacked.** An independent review moved the leaders of three partitions beside slow writers, singly and all at once, with flushes of 30 ms and with round trips of 10 ms. None of some 5,000 readers was aborted. By reading, two
forced handovers at the same instant could each keep the other's readers from joining, and so lose them. That was not seen.
