# A write that had not begun to commit waited 30 s for its outcome

**How it showed.** A lone `UPDATE` was waiting for a lock when its partition lost its majority. It ignored its timeout and a cancel request, and got 40003 after 30 s.
So did any lone write that was sent to a frozen leader, and the `COMMIT` of a transaction that had only read.

**Cause.** Such a step is sent along with its commit, so a gateway that lost the reply could not know that nothing had committed, and had to wait for a leader to say so.

**Fix.** Some steps need their gateway's *consent* before they commit writes (`backend/src/consent.rs`). If the reply is lost and the leader has not asked, the gateway refuses it from then on.
It then knows that nothing has committed or will, and goes on as for a query. Consent is needed by a lone write that has a timeout, by the `COMMIT` of a transaction that seemed only to read, and by any step that has
taken a quarter of a second, whose leader says so in a message of its own. If that message is lost, the gateway only knows less.

A quick write with no timeout still asks nobody. If its reply is lost it may have committed, so a cancel request cannot be answered with 57014. It now ends the wait after 5 s, with 40003.
A `COMMIT` of writes, and a step that has been given consent, wait for the truth as before.

Committing in a step of its own would have been simpler, but a failover between the two steps would then reach the client as 40001, where now the statement is run again.

**Test.** `a_lone_write_that_waits_for_a_lock_heeds_its_timeout_without_a_leader`, on real processes. `a_lone_write_that_has_waited_long_for_a_lock_has_no_unknown_outcome`, `a_lone_write_heeds_its_timeout_though_its_leader_never_answers`,
`the_commit_of_a_transaction_that_only_read_has_no_unknown_outcome`, `a_cancelled_write_that_may_have_committed_says_so_and_only_a_commit_waits_on`. These guard the truth of the answer:
`a_write_that_needs_consent_is_applied_just_as_often_as_it_succeeds`, `consent_is_either_given_or_refused_whatever_the_order_of_messages`.

**Cost.** A write that needs consent holds its locks for one more round trip to its gateway, which takes no I/O if its client is connected to the leader. That is every lone write of a session with a `statement_timeout`.
Each ticket has an entry in a map, and each step with one that waits has a timer. None of it was measured. A client that cancels a write during a long outage can get 40003 where it would have had the truth later. A step has one more field, and there is one more service.

**Attacked.** An independent review read the fix, and counted writes on real processes. Fourteen clients, half of them cancelled at random, had timeouts of 1 ms to 3 s or none, and writes that ended at about a quarter of a second:
lone, in scripts, pipelines and blocks, and under savepoints. Leaders were killed, paused, reset and cut off one way, on whole and split databases, across two cells, and during moves and splits. In eight runs,
some 9,000 transactions that succeeded were each applied once, and none of some 14,000 that got 57014 or 40001 was. It measured one cost. With a round trip of 1 ms and 16 clients of a node that did not lead,
a `statement_timeout` took increments of one row from about 1,600 a second to about 400, on a busy machine. Through the leader it cost nothing that could be seen. The two changed tests are as strict as before.
