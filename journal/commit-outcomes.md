# What a client is told when its leader dies mid-commit

**Problem.** R4: a retryable error must mean that nothing was applied. A gateway whose request is
lost cannot tell a commit that died from one whose reply died. For an autocommit statement it has
also lost the answer: the row count, or what RETURNING returned.

**Decision.** Every step that may commit carries a ticket. The backend encodes its whole reply
before it commits, and stores that in the receipt. A gateway that hears nothing asks the next
leader, and gets either those very bytes or a durable promise that the commit never will happen.
So one code path handles a reply, however it arrived. A reply over 4 KiB is sent first, and a second
step commits; CommandComplete waits for that. The rules are O1 to O6 in `gateway/src/outcome.rs`.

The gateway cannot tell whether a SELECT will write, so it issues a ticket for those too. That is a
pop and a push on a free list. The receipt is written only if the transaction wrote.

**Stopping a statement.** Dropping the call would be simpler, but a dropped step might still commit,
and would have to be resolved. Instead the gateway asks the leader to cancel, repeats that every
50 ms in case it overtook the step, and waits for the step's own answer. Cancel requests,
`statement_timeout` and a client that hangs up all take this path. A step is listed for
cancellation only once it has had to wait.

**Retries.** Only a transaction's first step is retried by the gateway, for ten seconds. Replaying
later statements and comparing their results would hide more failovers, but needs a log of every
transaction at the gateway; it was not built.

**Checked by** `a_commit_whose_reply_is_lost_happens_once_and_is_reported`, in which clients count
up with `UPDATE ... RETURNING` while the leader is killed and then paused, and must see every number
exactly once and no error. With resolving taken out, so that a lost reply was simply retried, it
failed as it should: a client saw 8 where 7 was due.

Once by hand, 16 psycopg clients wrote unique ids in six ways (autocommit, a reply too large for a
receipt, a script, a writing WITH, COPY, savepoints) for 60 s, under timeouts of 3 and 8 ms and a
stream of cancel requests, while the leader was killed, paused or told to stop 16 times. Of 55,878
acknowledged writes none was lost or doubled, and of 4,305 that were refused none was applied. The
93 unknown outcomes were all connections to the node that died. The longest time without any commit
was 1.35 s.
