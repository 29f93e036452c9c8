# A planned move carries open transactions

**Problem.** A leader that handed over waited briefly for open transactions and then aborted them, and ended the sessions that held advisory locks. The packer moves leaders all day, and most applications never retry.

**Options.**

- *Replay the statements at the successor, and compare what the client has seen.* That fails for whatever draws from a sequence or calls `random()`, and needs every `COPY` kept.
- *Ship the whole transaction.* Its cursors, portals and buffer have no encoding, and may be large.
- *Ship only its locks.* Chosen. They go in the term's last log entry. The transaction stays on the former node, and asks a stand-in at the successor for each lock and row. Nothing is run twice.

The rules are CARRY-1 to CARRY-4 in `transaction/src/transfer/succession.rs`. A session's advisory locks follow later, through its gateway, so that the former node can go.

**Measured** with `scripts/leader-moves`, whose clients never retry. These are quick builds on a busy machine.

| Run | Errors | Orders | Their p99 |
| --- | --- | --- | --- |
| 1,000 moves, whole tenant | 0 | 1,540 | 10.3 s |
| 1,000 moves, three partitions | 0 | 16,727 | 0.22 s |
| no moves, whole tenant | 0 | | 0.25 s |

In the first run orders waited for the serial lock of a transaction that was idle, and each move had started its holder's time afresh. The holder's age is now carried too.

**The simulator** found two bugs: all forwarded transactions shared one view, which lost a write, and a late request to open a stand-in panicked. Sweeps found both planted bugs, `carried_without_locks` at
the 7th seed and `stand_in_keeps_its_view` at the 209th.

**Costs and limits.**

- After a move, each row costs a carried transaction up to two round trips. It is lost if the former node stops.
- Beyond 524,288 locks in all, those with the most are aborted. So is a reader of a split tenant's snapshot that has drawn a transaction id and done no more.
- A deadlock through a session's advisory lock is not detected across a move.
- A split or merge still aborts writers at its fence, and ends the holders of advisory locks. The autopilot still waits for those holders.
- A session that listens for notifications is cut off, as in a failover.
- Before format 6 a leader drains and aborts, as it did.

## What was left, and how it was closed
| gap | cause | remedy |
| --- | --- | --- |
| `pg_locks` showed a carried transaction's locks without a pid | a node named sessions only for partitions that it led | it names all that it has |
| listeners were cut off | the hub is in the leader's memory | the hub goes in the same log entry as the locks (CARRY-6), and so does the predictor's model |
| a deadlock through a session's lock | the edge between a session's transactions was at the former leader, and the waits at the successor | the former leader reports its edges |
| over 524,288 locks | one log entry | lock escalation: neighbours become a range wherever nobody else is in between |
| a snapshot's reader that has only an id | its anchor logs the commit, and was not listed | it is listed |
| a split or merge ended holders of advisory locks | keys were hashed, so they changed partitions | keys lie at the home, and their holders are not anchored, so the fence ignores them |

**Listeners.** Letting each drain the former hub and then subscribe at the successor needs no log entry. But a transaction that took its place at the one hub may commit after somebody has subscribed at the other,
so the two would have to talk for as long as any is open. Sending the hub in a message fails too: the successor cannot know that one is coming, and must not deliver before it has.

**Advisory locks.** The alternative was to gather the held keys under the fence, and reserve each at its new owner until a gateway claims it. A session in a long read-only transaction cannot claim, so a reservation would need a
lease, renewals and a confirmation of its own. Keeping the keys at the home needs none of that. It costs the home a request for each lock that a split tenant takes, as sequences do.
A scheme that an earlier build ordered still hashes them, so its next change ends their holders once.

**A former leader unseated its successor.** A story lost its carried transactions once its schedule had shifted. The third replica's refusal of an append, with the new term, reached the former leader before
the successor's request for a vote did. It knew no leader, requests were waiting, so it campaigned at once, and two terms later nobody could prove that the list was still theirs (CARRY-2). A leader that is transferring now backs off when it sees a later term.

**Still so.** Two transactions whose half a million locks alternate key by key cannot be merged, and the larger is aborted. A fence still aborts a writer that outlasts eight attempts.

**The tests that carrying changed were reviewed.**
- `a_leader_does_not_take_a_writer_that_has_only_read_there_for_a_reader` had lost its point. A move no longer reaches the code that it guards, while one before format 6 still does. It now checks both.
- The known issue of a move that was called a failover gave way to stories in which that writer commits, which is stricter.
- The stories of advisory locks and of lost nodes ran only on whole tenants, and the second took any error for an answer. Both now run on split tenants too, and the error must be a refusal.
- The simulator's key-value service keeps its transactions after a handover, as the backend does. Nothing is lost there.
