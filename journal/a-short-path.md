# A short path for a statement at its own leader

**Problem.** Getting a statement to SQL and back cost 4.5 times what SQL did. A step whose leader was on its gateway's node was encoded, sealed, boxed four times and decoded, and so was
its reply. A lone read made 42 allocations of 36 KB. The goals were 10 allocations and 2 KB, lone reads at 1.1 of PostgreSQL's peak, and half of its processor time on the main job.
**None of them is shown to be met.** A lone read takes 18% less time, and the main job up to 9% less.

**Setting.** Quick builds, on a machine that was busy with builds at a load average of 40 to 60. Three nodes of two pinned cores, loopback, a 2 ms flush.
- *Side by side:* four clusters share the same cores at once, each with 42 tenants and 200 clients in a closed loop, without TLS. Six slices of 3 s. The *mix* is three fifths lone reads
  and two fifths payments. That client checks errors and row counts, and not values.
- *In turn:* `rookery-bench fleet run --shops`, which checks every answer, for 4 to 6 s at a time. Such runs hold almost no compaction.

Figures are µs for a transaction over all nodes: the median, and the range.

## What each gained
| side by side | lone reads | mix |
| --- | --- | --- |
| before | 129 (124-157) | 410 (374-486) |
| **A. a typed call** | 107 (99-117) | 355 (308-374) |
| and B. less bookkeeping | 105 (98-122) | 330 (313-374) |
| and C. fewer cold blocks, along with a new planner, triggers and commit timestamps | 106 (96-112) | 354 (321-422) |

| the main job, in turn | before | A | A and B | all | PostgreSQL 15 |
| --- | --- | --- | --- | --- | --- |
| 12,000 tps, four runs | 294 (272-318) | 262 (227-285) | | | |
| 12,000 tps, five or six runs | 312 (286-357) | | 295 (265-355) | 285 (275-295) | |
| 10,000 tps, four runs | 324 (294-372) | | | 321 (292-365) | 233 (204-252) |

The builds under "all" also have the other work just named, and incremental moves. The last row shows no gain at all. Only A is clear of the noise. The parts of B and C are each too small
to time, so each has its share of the main job's profile before it was changed.

**A.** `Backend::step` takes a borrowed `Step` and returns a `Reply`. The gateway calls it if `Cluster::ready_leader` has a leader that would take the step without waiting. Any other step,
one that must wake its tenant included, is a message as before, and is decoded and takes the same way. A reply is encoded only for a receipt or for another node. A commit no longer moves its
transaction through four futures, which copied 14 KB even for a read. The wrappers for logins and consent are plain checks in `conclude`.

A step at its own node is now dropped with its session, where it was given a task of its own. Only a panic in the session does that, and it is like a panic in the step. The simulator used
to run such a step on another task, unlike a server. It now runs it within the session too, and strikes it there at every reading of the clock.

| | share before |
| --- | --- |
| B. A whole tenant's coordinator state ends at once. It woke every 20 ms for as long as the tenant was busy | 2.0% |
| B and C. A login is checked once for messages that arrive together, and its password once for each edition of the tenant | 1.0% |
| B. Steps that wait share one timer for that check | up to 0.7% |
| B. Timeouts and the mode are read from the settings once, and a statement's words as bytes | 0.6% |
| B. No locks on the catalog for a snapshot, a trace's buffers sized once, and the budget that was closed last is reused | 7 allocations of a read |
| C. The unnamed statement and portal are in no map | 0.5% |
| C. `send` and not `writev`, for a lone slice | 0.4% |

In the simulator a read now makes 32 allocations of 15 KB for its tenant, and a payment 173 of 70 KB. `stack/sql/allocations.rs` bounds them. That count leaves out TLS, RocksDB and Raft, so
it does not compare exactly with the 42 above.

## Tried, and not kept
| side by side | lone reads | mix |
| --- | --- | --- |
| as it is | 111 (88-115) | 334 (281-372) |
| prefetching a connection's 6.5 KB of state before each poll (25c11cab) | 103 (73-113) | 339 (270-371) |
| jemalloc with `tcache_gc_incr_bytes:1048576` | 104 (84-121) | 319 (231-409) |
| `--tracing off` | 98 (77-113) | 308 (254-370) |

Prefetching may help reads, does nothing for the mix, and needs unsafe code for each architecture. **Traces are the largest piece left:** below 80,000 calls a second a node records every
transaction. Sampling a crowded node's small tenants less would spare most of that, and would give a worse cut to one that is split for its size or by an operator.

## Wrong guesses
- **Four clusters side by side in an open loop all cost 430 µs, whatever their build.** They had filled the six cores, and each got a quarter. The figures in the message of the commit that removes
  prefetching are from such runs, and mean nothing. A closed loop shows the difference as throughput.
- **That allocating first is enough to build a future in place.** It was still copied whole, since one argument was a struct. With only references as arguments it is not (`runtime::boxed`).
- **That the bytes allocated are the cost.** Half of what remains is the step's future of 8 KB, which is not copied, and mostly not touched. Keeping it in the session would more than double an
  idle connection's state, and did not compile: the type is too deep for the check of `Send`.

## What is left
The profile is flat. A read runs through some 5,000 lines of the instruction cache, and each block of a session's or a tenant's that it touches costs about 0.2% of the main job. Of that job,
the clients' sockets take 12% and reading rows 5 to 8%. The open transaction is still found by its id and the plan by its text, at under 0.5% each, so the session does not hold them. The flags
of a `Step` are part of a sealed format, and stay.
