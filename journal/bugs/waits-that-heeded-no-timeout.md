# Some waits of a statement heeded neither its timeout nor a request to stop

**How it showed.** A query that was running when its leader moved could be stopped by nothing, and kept a core of the old leader busy.

**Cause.** Until a transaction's first step was answered, its gateway sent `Cancel` to whoever led, and a reader stays at its former leader.
Besides, the leader listened for `Cancel` only during a step's work, and not in the waits before and after it.

**Fix.** The gateway notes each node that it offers a step to, and sends `Cancel` there. A timeout, a cancel request, `pg_terminate_backend`,
`db suspend` and a client that has left all take that way. These are the places where a statement waits:

| it waits for | it is stopped |
| --- | --- |
| a turn to parse; its client's COPY data; its tenant's share; a prelude | at once, as before |
| locks, the serial lock, other partitions, sequences, surveys, `pg_sleep`, a turn to compute | at once, as before, and now also at a former leader |
| a leader to be found | now before the next node is asked. One node keeps it for at most 700 ms |
| a fence; the pause after a shortage of memory | now at once |
| the confirmation of its leader or advisory locks; its own giving way; a commit that writes nothing | now after 2 s, and then it loses its transaction, savepoints and all |
| news of its database, or its turn on a link | not, but both are bounded: by `NEWS_PATIENCE`, and by the bytes ahead of it |
| a client that does not read | only by ending the session, as in PostgreSQL |
| a closed gate; the throttle of a move | [at once](closed-gate-heeded-no-timeout.md) |
| a commit of writes: its lane, the log | not, since it has begun to commit |
| the outcome of a step that may have committed, and whose leader is lost | by ending the session, now after 2 s. Otherwise after 30 s |

The last includes a lone UPDATE that was only waiting for a lock, since its gateway cannot know that. To heed the timeout there would
turn an ordinary failover into 40003 for every client that has a short one. It has [since been fixed](lone-write-heeded-no-timeout.md) in another way.

**Test.** `a_query_heeds_its_timeout_at_a_former_leader`, `a_statement_heeds_its_timeout_behind_a_fence`,
`a_reader_that_is_giving_way_heeds_its_timeout`, `a_terminated_session_does_not_wait_for_its_outcome`.

**Cost.** A step that waits to be confirmed is listed as running once more, which takes a mutex twice. Not measured.

**Attacked.** An independent review stopped statements on real processes by a timeout, a cancel request, `pg_terminate_backend` and `db suspend`, in 22 kinds of wait at
whole and split tenants: rows, unique and idempotency keys, deferred constraints, schemas, sequences, advisory locks, COPY, cursors and others. It timed out waits for a tenant's share, and in the simulator 14
statements while one partition was dead or paused. None went on for a second more. Twice a write succeeded while `db suspend` was under way, since that had ended its blocker first.
It did not aim at the serial lock. It found that [an eviction hid 40003](errors-denied-what-was-applied.md), and that a turn on a link can take seconds ([since fixed](large-statement-waited-for-a-neighbours.md)).
