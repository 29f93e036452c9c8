# Checking copies: replicas against each other, and a move against its source

**Problem.** The commit path, the store and the mover are about to be redesigned, and the worst bug so far came from a rewrite that passed every test. Nothing compared replicas, a split
believed a count of rows before it discarded its source, and the numbered rules were comments. No failure had been seen; this was found by reading.

## Replicas
`cluster/src/consistency.rs`. An entry of the log has every replica keep a view, and the voters hash the same stretch of it, as in CockroachDB. But for one, the other options were only weighed.

| option | why not |
| --- | --- |
| One checksum of the whole replica | A range of CockroachDB has 512 MB. A partition may have 400 GB, and its snapshot would pin every neighbour's old rows for a day. So a pass is made of slices of 4 or 8 MiB, each with its own entry |
| The leader chooses where a slice ends | It would read everything twice. Replicas that are alike reach the same byte count at the same row, and those that are not differ anyway |
| Hash the store's bytes | False alarms. If a replica crashes while it publishes a run that deletes all of an index, the replay finds the index empty and adopts the run, where the others copied it. The rows are the same, and lie elsewhere |
| A running hash, kept by each commit | Applying would have to read the old row (APPLY-4), and it would say nothing of what the store holds now |
| The pace of copies for routine checks | The pace learns what is calm only while nothing is copied, and would climb to its maximum under a check that never disturbs. Routine steps rest a hundred times as long as they took |
| The pace of copies for ordered checks | Built, and removed. A node that runs no statements copies at full speed, and in bursts of 2 MiB. With three nodes on two cores at 500 tps, the p99 went from 52, 13 and 9 ms to 101, 42 and 36. Ordered steps now rest ten times as long as they took |
| The directory schedules checks and keeps alerts | It would wake tenants, or have to know which are awake. The cursor and the verdict are a row of the partition, so they outlast leaders and travel with it |

The odd replica is not erased or stopped, as CockroachDB's is. Two replicas may have been copied from one that is wrong, and a bug in the checker must not cost a copy.

## Moves
`coordinator/src/repartition/comparison.rs`. Sources and shadows agree only under the fence, which must not grow with the data.

- A rehearsal of the handover, with views that are compared at leisure, pauses the tenant twice, pins views for hours, and starts again at any failover.
- Counts of rows under the fence are cheap, but they are the bookkeeping that is in doubt, and one wrong count would bar a tenant from ever moving.
- Chosen: check the invariant itself between two rounds. *Each key is alike in source and shadow, or is noted in the open round.* Notes only excuse, so a lost one shows. It needs no snapshot, and goes on from a recorded key.

It does not see a write to a key that has been compared already. Closing that needs a second record of all writes, kept for as long as the comparison lasts.

## Assertions
Applying asserts only the order of entries. An assertion about an entry's contents would stop all three replicas at every start, so those are made at the leader before it proposes, and
after it has let its mutex go. Rules that are the shape of the code (APPLY-4), or that would need a read to check (FRESH, PARENT), have none.
"An abort never reaches a committed record" looked like a rule and is none: a partition that has forgotten a commit says `Absent`.

## What they cost
Three nodes on two cores of a busy machine, a database of 246 MB, and `pgbench -N` at 500 tps. These figures are rough.

- An ordered check took 18 to 22 s. In alternate runs the p99 was 16, 27 and 29 ms without it, and 13, 17 and 20 with it, so within the noise.
- A routine check read 4 MiB in about 3 s. Its one run was swamped by other work, and shows nothing about its cost.
- A split in three, without load, copied for 8.1 s and compared for 4.4 s.

## What they found
Planted bugs, in the simulator:

| bug | seeds | failed | found by |
| --- | --- | --- | --- |
| `snapshot_loses_a_receipt` | 37 | 24 | the checksums, every time. No other check failed first |
| `index_is_not_copied` | 60 | 50 | the comparison, every time |
| `written_key_is_not_noted` | 100 | 82 | the comparison 81 times. Once only the history showed a lost write |
| `ack_before_fsync`, `applied_before_committed` | 10 each | all | REPLICA-1 and REPLICA-2, with no fault needed |
| `no_last_catch_up` | 30 | 27 | MOVE-3 |

Without a planted bug, 300 seeds of each of the six workloads raised no alarm and broke no assertion.

By reading, the replay above can also leave replicas with different notes of a move: one has the index as replaced, and the others have its keys. If that replica came to lead in the midst of
that round, keys would be missed. That [was real, and is mended](bugs/run-adopted-by-some-replicas.md).

A changed schedule also showed that in a split tenant, a statement's waits for update locks count together only within each partition. So
`a_query_of_a_new_kind_does_not_wait_as_long_again_for_each_lock` takes over its 9 s under 4 of 16 schedules. That is not mended.
