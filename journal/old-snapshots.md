# What an old snapshot may cost

**Problem.** A reader that has given way, or is read-only, keeps a snapshot of the node's one store. RocksDB then keeps, for each such
snapshot, a version of every row that *any* tenant overwrites. An outside check grew a store from 27 to 620 MiB with idle transactions.
`make siege SIEGE=snapshots` opens 30 of them, 1.5 s apart, beside a tenant that overwrites 24 MB again and again: 1,241 MiB in a minute.

**Options.** Only the last was built, since each of the others fails a case that we can name.

1. *End a snapshot after some time, or some idle time.* A query every half second defeats the second (`snapshots.busy`), and the first
   ends `pg_dump` of a large database on a node where it costs nobody anything.
2. *End it once it pins too much.* That bounds the cost, but the one who pays is chosen by the neighbours: a dump would fail because
   somebody else is busy, and fail again at each try.
3. *Take a new snapshot in its place while its own partition is unchanged.* One write defeats it.
4. *Keep the old versions of its own partition's rows beside a live store.* That costs only what the tenant itself writes, but needs a
   read before each write on the commit path, and a copy of whatever a `DROP TABLE` deletes by range.
5. *Copy its partition out, and let the snapshot go.*

**Decision.** The fifth (`transaction/src/reading/old_views.rs`). A snapshot pins no more than the store has been written since, which is one
counter. When that reaches the size of the reader's own partition, the copy is made, so it never writes more than the node already has.
From then on the reader costs only its own tenant's temporary space, for any length of time. What is bounded is the number of copies,
and the oldest readers get them. So only a tenant's own other readers can make its dump fail, with 53000.

The leader notes any view that is still held when it is replaced, and not the transactions that say they keep one. A scan that waits
for a lock holds its first, unlocked view for as long as it waits, and would have been missed.

**Measured**, one run each on a shared machine:

| | the largest store, before | after | the neighbour's p99, before | after |
| --- | --- | --- | --- | --- |
| 30 idle readers | 1,241 MiB | 199 MiB | 24 ms | 20 ms |
| 30 that query twice a second | 1,005 MiB | 218 MiB | 26 ms | 18 ms |
| one reader of 20 MB, for 20 s, which must get the right answer | 200 MiB | 141 MiB | 16 ms | 27 ms |

What remains is the store's own garbage between compactions.

**Left open.** Bytes written overstate what is pinned, so a neighbour's bulk load causes copies that were not needed. A reader of a large
partition may pin that partition's size again before it is copied. Each leader paces its own copies, to half a thread, and nothing
paces them together. A view that is on offer to a lagging replica is not bounded in this way. A lookup in a copy reads 32 KiB.
