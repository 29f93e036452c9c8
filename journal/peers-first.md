# Peers first

**Problem.** Nodes missed the limit at 74% busy. A crossing to a follower took 2 ms on a quiet node, 8 at 77% and 14 at 86%, where the wire takes 1 ([the table](where-the-time-goes.md)), and a payment has three.
A crossing passes six tasks: the host and a link at the leader, a link and the host at the follower, and back. Each went to the end of its worker's queue, behind every session that was ready. So did the session that it woke.
And a reader first waited for the round of confirmation that was in flight.

## What was built
- **Urgent tasks** (`node/src/threads/scheduler.rs`). The links and the host run after each look at the sockets, ahead of all that is queued, and the tasks that they wake come next.
  They do not run as soon as they are woken: the host would then send an envelope for every statement.
- **Early rounds** again ([they were withdrawn once](early-rounds.md)), now for every reader and at any load. An answer confirms the highest round that a majority has answered.
- **A busy worker looks after 0.8 ms, not 2.**
- **Statements that are prepared together share a confirmation.** Each Parse with its Sync is a transaction, and had its own. A round that was asked for after a message had arrived shows all that one for the message itself would.
  It is used only for descriptions, and only at the leader's own node. A waking tenant of the measure prepares three, so it saves two round trips.
- **Brief applications have a task of their own.** They were 5.5 of the 16.6 points of the profile that the host's task had. So that task should fill a core at about 50,000 tps a node, and not at 33,000. No such node was measured.

## What each gained
Switches in one quick build, on three nodes with 3,000 tenants. The machine's other cores were compiling, at a load average near 55, which doubled the cost of a transaction.
Latencies are of two trials of 6 s each at 13,800 tps. Processor time is from 44 slots of 80 ms each, drawn at random during one trial at 15,210 tps, with a standard error of 0.6%. Those nodes were over 85% busy, which compresses differences.

| | p50, ms | worst tenant's p99 | late, of 82,700 | processor time |
| --- | --- | --- | --- | --- |
| before | 11.4, 11.3 | 71, 77 | 735, 503 | |
| early rounds | 11.4, 9.9 | 72, 45 | 789, 124 | +1.7% |
| and urgent tasks | 7.1, 7.5 | 42, 41 | 34, 132 | +5.5% |
| and a look every 0.8 ms, as kept | | | | +6.2% |
| or every 0.3 ms | 8.1, 6.5 | 46, 34 | 45, 14 | +7.7% |
| that, and an envelope every 250 µs, not 750 | 12.6, 5.8 | 359, 35 | 9,892, 19 | +10.3% |
| that look, and an envelope every 1,500 µs | | | | +7.2% |

So the latency is bought with processor time: smaller batches share less.

**The highest rate was not measured after this,** on three nodes or more, nor at 3 ms, nor on nodes of four cores: no quiet machine was to be had. The trials above show shorter waits at one rate, and no higher rate.
What stands in the way of the goal is processor time. At 160 µs and these 6% more, six cores give 35,000 tps when wholly busy, and 2.4 times PostgreSQL's rate is 34,800.
In the simulator a lone read beside seven others takes under 2.1 round trips.

## What was not built
- **No confirmation for `nextval`.** We had planned to spare the crossing of a value that no client has seen. That was so already: an `INSERT` without `RETURNING` is confirmed by its commit.
  The measure's payment returns its id, and [that needs a crossing or a lease](fewer-trips.md#insert--returning-id). So a payment stays at seven round trips, and the goal of 6.2 cannot be met while sequences keep their promise.
- **A prepared statement as a plain call.** The profile has no peak left to cut: moving futures is 2.8% of it, and no other function of the gateway or the backend has over 0.6%. The time is misses in the cache, spread over hundreds of functions ([prefetching.md](prefetching.md)).
- **Staggered flushes.** No trial here was quiet enough to show a flush.

## Found on the way
- The measure's certificate is P-384, its library's default, on both sides. Signing is two thirds of the server's part of a handshake.
- A sweep of 512 seeds did not find the planted bug `early_round_needs_no_answer`. It takes an answer that arrives after a failover, and a leader that waits so long sends no early round. `a_read_does_not_wait_for_the_confirmation_of_an_earlier_one` finds it.
- Another order of events made a whole large `DELETE` one application, and `a_reader_does_not_keep_deletes_from_freeing_a_disk_that_is_nearly_full` failed. An old view was charged only for the writes after the one that replaced it. It is now charged from when it was taken.
