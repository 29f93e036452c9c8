# Fewer round trips in a row

**Problem.** Across a network a tenant waits for round trips in a row, and hardly for anything else. A pipeline of ten
updates took 3 at the leader and 13 through another node, because the gateway took a step for each statement.

## What it takes now
Counted in the simulator (`sim/src/stack/sql/trips.rs`), and timed by `rookery-bench trips` on six local nodes with
`--rtt 20ms --disk fsync=2ms`, on a busy machine. The tenths are flushes and threads.

| | at its address | through a follower | through a node without a replica |
| --- | --- | --- | --- |
| a lone read | 2 (2.0) | 2 (2.0) | 3 (3.1) |
| a lone write | 2 (2.2) | 3 (3.3) | 3 (3.2) |
| BEGIN, two reads, COMMIT | 5 (5.1) | 7 (7.1) | 8 (8.2) |
| BEGIN, two writes, COMMIT | 6 (6.3) | 8 (8.4) | 9 (9.4) |
| the same, the second returning a serial id | 7 (7.4) | 8 or 9 (8.5) | 10 (10.5) |
| a pipeline of ten reads | 2 (2.1) | 2 (2.1) | 3 (3.1) |
| a pipeline of ten writes, with or without BEGIN and COMMIT | 2 (2.2) | 3 (3.2) | 3 (3.3) |

## Pipelines
A step can hold several statements and the commit. The leader runs them in turn and is confirmed once, after the last, or not at
all if that commits. It stops early where the gateway must act: a setting was changed, a result takes several batches, the
transaction may move to another partition, or the session has advisory locks. The gateway then sends the rest again. Three designs
were thought through, and only the last was built.

1. *Forward the client's bytes.* The leader would need the session's statements, portals and settings, which it does not keep (R8).
2. *Look ahead, run the later statements early, and keep their replies* until their messages come up. It changes the least. But a later Bind
   can fail in the gateway after the leader has committed, and the client would hear an error for a commit (R4).
3. *Queue each Execute,* go on answering messages into a buffer, and send the queue when something needs it. Every check of the
   gateway has then passed before the commit leaves. After an error the buffer is cut, and the unnamed statement put back.

Leaving the commit to a step of its own would have been simpler, at 3 and 5 trips. Taking it along needs the results of all the statements in
the commit's receipt, so a pipeline whose answers exceed 4 KiB still commits apart.

A pipeline that begins its transaction is retried as a whole after a deadlock or a failover, as a lone statement is, since its client has seen nothing.

**Differences that follow.**
- An error that takes the whole transaction (40001, or a full database at the commit) is reported at the first statement of its step, since
  the results before it were never confirmed. Inside BEGIN and COMMIT the block has then failed, and needs a ROLLBACK.
- `pg_stat_activity` shows a step's first statement while a later one runs. No statement begins more than 100 ms into a step.
- A statement may overrun `statement_timeout` by a sixteenth.

**Not built:** statements with a Sync between them, as tokio-postgres pipelines them. The client may be waiting for one result before it frees
a lock that the next statement needs, so holding that result back could deadlock it.

## Does an order need its confirmation?
An interactive order waits for the followers twice: once before its first result, and once to commit. Its later statements wait for nobody.
The first wait could go in two ways, and both break a promise.

- *Confirm at BEGIN,* while its answer travels. That gives 5 trips, as PostgreSQL has with a standby, and is still strictly serializable if a
  transaction begins with its BEGIN. But we promise that it sees every commit acknowledged before its first *statement* was sent, and
  applications do send BEGIN early. Trusting the confirmation only for some milliseconds would be a lease (R1).
- *Let a writer off,* since it cannot commit at a replaced leader. Its row count and its RETURNING are reads, and may be used after a rollback (R3).

So six is the least for four exchanges. A client that sends BEGIN with its first statement, and COMMIT with its last, has four.

## `INSERT ... RETURNING id`
A sequence must be right as of the statement ([what-a-leader-answers-from-memory.md](what-a-leader-answers-from-memory.md)). There is no way to be
sure of that without asking. A leader that is cut off from its peers, and not from its client, cannot tell whether an heir has answered `setval`.
So either `nextval` asks after the statement was sent, or the heir's `setval` waits for a node that may be dead, or for a clock.

What could be saved is asking twice. A sequence that gives less than a value a second reserves each through the log, and then had a round of
confirmation after that commit. But a majority takes an entry only from its leader, so an entry that was proposed after a reader arrived confirms
as much as a round. Every commit now counts so, for all who wait.
