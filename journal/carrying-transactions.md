# A planned move carries open transactions

**Problem.** A leader that handed over waited briefly for open transactions and then aborted them, and ended the sessions that held advisory locks. The packer moves leaders all day, and most applications never retry.

**Options.**

- *Replay the statements at the successor, and compare what the client has seen.* That fails for whatever draws from a sequence or calls `random()`, and needs every `COPY` kept.
- *Ship the whole transaction.* Its cursors, portals and buffer have no encoding, and may be large.
- *Ship only its locks.* Chosen. They go in the term's last log entry. The transaction stays on the former node, and asks a stand-in at the successor for each lock and row. Nothing is run twice.

The rules are CARRY-1 to CARRY-4 in `transaction/src/succession.rs`. A session's advisory locks follow later, through its gateway, so that the former node can go.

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
