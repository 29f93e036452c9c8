# `db show` listed a node whose drain had ended

**How it showed.** `a_drain_does_not_end_because_its_cell_falls_silent` failed in CI. Run alone under load, it failed 3 times in 44: the drain had said that the node held nothing, and `db show` then
listed it among four replicas. A moment later it listed three. The node really was empty. CI's own message was cut off, so that this was its failure too is an inference.

**Cause.** A replica leaves as soon as its removal is committed. A leader reported the members that it had *applied*, and on a slow disk that is later.

**Fix.** Before it reports, a leader waits until it has applied every change of members that was committed when it was asked (`Cluster::await_members`). The test that failed is unchanged.

**Test.** `a_node_that_has_let_go_of_its_replica_is_not_shown_to_hold_it`.

**Cost.** A report waits for the leader's disk just after a change of members, and makes one more call to the node's own replication task. Not measured.

**Attacked.** An independent review reran the drain on real processes 48 times, at a load of about 100 on 32 cores, and the node was never listed. Without the fix that script had failed once in 48 runs, so this says little.
By reading, the wait ends: a leader applies every committed change of members at once, and one that stops serving is deposed. A leader whose disk stalls just after such a change now gives no report until it goes on.
