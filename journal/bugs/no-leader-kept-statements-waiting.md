# With no leader, a query got 40003 after 30 s, and CREATE INDEX CONCURRENTLY waited for ever

**How it showed.** Both were running when a partition lost its majority. The query also ignored its timeout.

**Cause.** Every statement that commits by itself carried a ticket, so a lost reply had to be resolved, though a query commits nothing.
And each part of the index's building was tried again after any 40001, without limit.

**Fix.** A transaction whose statements seem by their words only to read asks to commit without a ticket. The leader does that only if it has
written nothing. Otherwise, as when a view hides `txid_current()`, it stays open, and the gateway commits it with another step, as it does after a large
reply. So a wrong guess costs a round trip and nothing else. An explicit COMMIT that is sent by itself always has a ticket.
Of the pieces of a `COPY FROM`, only the last has one.
The index gives up, with 40001, when a partition has not answered for 10 s. If it was there by then it stays invalid, and the error is [40003](errors-denied-what-was-applied.md).

**Test.** `a_query_that_loses_its_leader_for_good_has_no_unknown_outcome`, `an_index_is_not_built_for_ever_while_a_partition_has_no_leader`.
`a_query_that_writes_after_all_is_committed` guards the wrong guess. `a_copy_that_loses_its_leader_before_its_last_piece_has_no_unknown_outcome`.

**Cost.** The gateway looks through the words of each query once more. Not measured. The ticket of `Then::Commit` is optional, which is a change of protocol.

**Attacked.** An independent review hid writes from the guess, behind nested comments and in views, and sent them in eleven shapes of query, pipeline and block to
whole and split tenants, along with sequences, advisory locks and idempotency keys. Each was applied once. Some 40,000 inserts and copies, half of the inserts disguised, then raced with timeouts and
cancel requests, two thirds while leaders were killed or paused: none that was refused had been applied, and all that succeeded had. The script passes. It found that the index's 40001
[could be untrue](errors-denied-what-was-applied.md).
