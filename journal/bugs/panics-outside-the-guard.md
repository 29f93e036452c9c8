# A panic outside a statement's guard ended the node, and then the next leader

**How it showed.** `SELECT 1` in a restored database whose catalog had a dangling foreign key ended one leader after another. So did a
`ROLLBACK TO` of a savepoint that the leader did not have.

**Cause.** Only a statement's own work was guarded against panics. Beginning, catching up with savepoints, confirming, committing, tracing,
a cut, a backup and all that another partition does for a transaction were not. The gateway took the leader's death for a failover and sent
the step again. The guard that there was had the opposite fault: it carried on after a panic in the middle of a change to the lock table.

**Fix.** `rookery_runtime::panic::contain` is around the whole of a step, a participant's requests, the anchor's prepare, giving way, a
session, a survey, a cut and a backup's task. The transaction is dropped, which frees its locks, and its client gets XX000. If a commit had
begun, the gateway resolves the ticket first, and reports success if it committed. It never sends such a step again. A session that panics
tells the leader to end what was in flight, and ends with 40003 if a commit had gone out. State that transactions share lies behind that
module's locks, and a panic that unwinds past one of their guards still ends the node, as does one in deciding a commit or in a change of
layout. A transaction's part at another node now has one budget for all its requests, so it can be evicted. `outline` passes over a key
whose parent is gone.

**Test.** `a_panic_anywhere_in_a_tenants_work_ends_only_its_transaction_and_the_outcome_is_true` plants a panic at each reading of a clock
in turn, in whole and split tenants. `a_panic_is_contained_unless_shared_state_was_being_changed`. Otherwise the simulator contains no
panic, so that none can pass for an error. `an_eviction_anywhere_in_a_tenants_work_leaves_no_lock_and_the_outcome_is_true` does the same with evictions.

**Cost.** A thread-local count at each of those locks; not measured. `kv::Error` has two more variants. A panic under such a lock inside a
statement now ends the node, where it used to go on with whatever it had left. It [warns the gateways](fatal-panic-is-sent-on.md) first.

**Attacked.** An independent review read the code under the gateway's and the backend's locks, and sent real nodes about 70,000 random
requests: pipelines and savepoints amid cancels and timeouts, and extreme values for ranges, sequences, ids and keys, whole and split. None
panicked. In two thirds of them the build also reported any interruption that unwound past such a lock, and none did. It mended the
[resending of a fatal step](fatal-panic-is-sent-on.md), and made the test of evictions fail without the budget at other partitions.
`Remote::abandon` was only read.
