# A deadlock through a session's advisory lock was missed after several moves

**Found by.** An independent test of clients' records under faults.

**How it showed.** A session held an advisory lock and waited for a row, whose writer then asked for that lock. After three or four planned moves both hung until a client's timeout.

**Cause.** The edge from the lock to its session's transaction was kept by the leader that let the step in. If the node had led again since the transaction began, that was another leader than the transaction's. Once it had handed over too it had no transaction, and stopped reporting its edges.

**Fix.** The edge is kept by the leader that the transaction began at, if that has handed over (`backend/src/advisory.rs`).

**Test.** `a_deadlock_through_a_sessions_advisory_lock_is_found_after_any_number_of_moves`.

**Cost.** None.
