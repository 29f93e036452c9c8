# What a leader answers from memory

**The problem.** A transaction confirms its leader once. For rows that is enough: all that it reads later is from the same history, in
which it has its place, and if the leader has been replaced it cannot write. A sequence is outside the transaction. A client that has seen
`setval` return expects the next `nextval` to follow it, in whichever transaction.

| answer | what makes it right |
| --- | --- |
| `nextval`, a serial default, `last_value` | confirmed as of the statement, before any row or error goes out |
| the same from another partition | the home confirms each request; spare values end with their statement |
| `setval` | it goes through the log |
| `ALTER SEQUENCE`, `RESTART IDENTITY` | they replace the counter under the entry's lock, which a caller of `nextval` no longer gives up |
| `last_value` of a replaced counter, in a snapshot | the counter's row in that snapshot |
| `currval`, `lastval` | the session's own memory |
| a transaction's advisory lock | confirmed after the statement that asks for it |
| a session's advisory lock | confirmed after every statement, as before |
| `pg_xact_status` | confirmed each time, as before |
| `pg_current_xact_id` | not confirmed. It is promised to be unique, which the term in it ensures, and not to be the highest |
| that a move is done, or refused | confirmed each time |
| `SKIP LOCKED` at another partition | confirmed once there |

**The cost, and what avoids it.** A confirmation is a round trip to a follower, without a flush. It is free where the gateway's node is a
follower, whose word now comes with every step, and in a transaction's first and last steps, which are confirmed anyway. An `INSERT` without
`RETURNING` does not wait either: its commit shows that the leader still led. What pays is `INSERT ... RETURNING id` in the middle of a
transaction that is connected to the leader's own node. The order workload has no sequence. [fewer-trips.md](fewer-trips.md#insert--returning-id) says why that cannot be avoided.

**Rejected.** A lease would be free, and rests on clocks (R1). Letting a writer off, since it could not commit at a replaced leader, would
still show its client a number from before the `setval`.

**Left out.** A value that a doomed transaction only wrote, and never showed, remains its session's `currval` after the rollback.
