# Stalls in drains, splits and moves that are still open

**Statements with no answer for 25 to 90 s** were each seen once, on starved machines. They were not reproduced.
Five nodes of a2d587af shared one core with compilers for seven minutes. Sixteen clients made 47,143 transactions, while nodes were drained in turn and the database was split again and again.
None failed, and the longest statement took 6.3 s. The run did show [a cut that failed](split-among-moving-leaders.md). A split by workload took 7 to 17 s there, and one by hash 1 to 3.

A fourth had no answer for 90 s at 2b663087, in a run with at most 112 drains. Nodes now [log what such a statement waits for](../logging-stalls.md). Five runs of 420 s then drained five nodes
1,208 times, among 571 splits, merges and moves of a flooding tenant and one other, on a machine with a load of 20 to 130. None of 573,371 transactions waited for 45 s, and no tenant went 5 s without a commit.
The logs of the three runs that were kept have no report. So it did not show in ten times the drains, and its cause is not known. One run was at 1c36f1ac, and four at c38d3767.

Three of those runs **failed** for another reason: four readers in all got "the transaction was lost in a failover", with no crash. The one that was looked at fell inside a drain. None was traced.

In `make chaos` on four busy cores, statements often wait 10 to 25 s. Most are the first of their transactions, which suggests the queue for the serial lock. That [had no bound](queue-had-no-bound.md), which may be what was seen.

**A move during very large loads** stalls its node, and beyond half a million mingled locks it aborts one or both. The locks are listed and logged in one entry, under the leader's mutex, for which the node's consensus waits.
A fix would stop serving first, log the list in pieces, and have the successor take it up in pieces before it serves. That needs a format and changes CARRY-1, on which every planned move rests. It was not written.
Making the move wait for such loads would let one open transaction keep a node from stopping.

**A transaction that writes no row** outlasts a split, and a move, but not both if it then has something to log ([test](../../tests/known-issues/sessions/split_and_move_abort_a_transaction_that_writes_no_row.py)).
By reading, it needs a new stand-in, which is opened only under the present layout. That check is also what keeps it from writing rows under the former one, so it was left.

[A script](../../tests/known-issues/replicas/statement_hangs_in_a_drain_or_a_split.py) keeps trying for the statements with no answer. In seven drains during splits, on one core, the longest took 0.2 s.
