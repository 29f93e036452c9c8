# Spilling to disk

**Problem.** A sort of a million rows of 640 bytes failed with 53200 on a node of 1 GiB, and so did `DISTINCT` and `GROUP BY`
over such rows (`make siege SIEGE=honest`). Once every byte is charged to a tenant, honest large work needs somewhere else to go.
`sql` may do no I/O (R7), and whatever it writes is one more thing that a hostile customer can fill.

**Where the bytes go.** These were weighed, and only the last was built.

1. *The store, under a scratch prefix.* It sorts by itself. But every byte would be compacted several times on the disk that commits
   wait for, a range deletion empties the row cache for all tenants, and a crash leaves rows to clean up.
2. *A file for each run*, as PostgreSQL has. Each group of `array_agg(... ORDER BY ...)` has a sorter of its own, so one statement could
   take all of the node's descriptors.
3. *One file for a statement.* Nothing is freed until it ends, so a sort inside a nested loop grows without bound.
4. *Blocks.* `Session::spill` takes bytes and gives a handle, which can be read, and frees its room when it is dropped. Behind it a
   tenant's blocks share files of 16 MiB that have no name (`storage/src/spill.rs`).

With blocks, a cancel, an error, a lost client and a failover all clean up by dropping, and a crash by the kernel. There is no
cleaning code. The simulator's store keeps the same files in memory.

**One mechanism.** Only the sort knows how to go beyond memory: runs, merged 32 at a time. A hash table that is told to spill keeps
the keys that it has, and hands rows with any other key to a sorter, from which equal keys come out together. That needs no
partitioning, no recursion, and no way to write an aggregate's state to disk, and keys that a customer chose to collide do it no harm.
`DISTINCT` sorts twice, because plans rely on its keeping the order of its input.

**When.** Not at a fixed `work_mem`, which is too much for a hundred sessions and too little for one, but when the tenant holds a quarter of
its share. Waiting for the first refusal would leave no room for the merge, or for the tenant's other statements.

**Measured**, one run each on a shared machine with a load of 35 to 55, with `sql` at a low level of optimisation, and beside a
neighbour, so that the statement had part of one thread:

| | before | after | the node's peak | the neighbour's p99 |
| --- | --- | --- | --- | --- |
| a sort of 1,000,000 rows, with keys of 640 bytes | 53200 | 38 s | 209 MiB | 17 ms |
| `DISTINCT` of 1,400,000 | 53200 | 60 s | 202 MiB | 16 ms |
| `GROUP BY` of 1,400,000 | 53200 | 46 s | 205 MiB | 16 ms |

**Left out.** A hash join is probed once for each row of a nested loop, so it cannot put rows aside for later without a new kind of
step. Held cursors lie at the gateway, which has no leader to spill at. A key is written beside its row even if it is one of its columns.
Spilled bytes are not charged as log: under a ration that would slow an honest sort to 1 MiB a second. Their rate is bounded only by the
statement's turns, and a simulated disk does not slow them.
