# Rows with surrogate ids: fresh keys, and children under their parents

**Problem.** An ORM keys every table by a serial id, so all but the root table float. A cut could put an
organisation's rows together, and by the coordinator's rules most transactions would still cross: an insert
must show its id absent at every partition, and `WHERE task_id = $1` must lock every partition against a
phantom. The cutter's own judge said so, and chose such layouts reluctantly. A third cost does not show in the
counters: a transaction that starts at the wrong partition commits at two.

Only the chosen designs were built. The others were dropped on the reasoning given here, not on figures.

## New ids
1. *Blocks of ids for each partition,* the design's suggestion. It saves the trip to the home, but ids no
   longer come in order, which applications assume (`ORDER BY id DESC`) and PostgreSQL gives.
2. *Skip sequence values until one hashes to the right partition.* No proof is needed and nothing floats, but
   every old row must be listed in the layout, at 3 bytes each. That ends at some millions of rows.
3. *The home keeps a register of keys.* It must be asked after the key is locked, and confirm that it leads:
   three hops for an insert.
4. **Each anchor keeps a ceiling** over the keys that were not drawn from the sequence. Whoever inserts such a
   key already visits every partition, so keeping ceilings costs no message, and they need not be durable.

The fourth (`coordinator/src/fresh.rs`). Sequences behave exactly as on a whole tenant, and a forgotten
`setval` still ends in 23505. A `gen_random_uuid()` key is fresh with no ceiling at all.

Three things were wrong in the first drafts, all found on paper. `setval` backwards gives a value twice, so a
ceiling is for one *streak* of a sequence. A survey that locks the end of the index can deadlock with the
inserts that it is for, so it reads the lock table instead. And one round of that can miss a key that is on its
way between two partitions, so there are two.

## Lists of children
1. *All entries with one prefix are together, wherever that is.* It needs no parent, but an empty list and a
   first child must lock everywhere, and those are the common cases.
2. **All entries under a parent are in the parent's partition** (`coordinator/src/parents.rs`). Finding the
   parent says where to scan, even for an empty list.

It must hold without a foreign key, since the cutter finds undeclared ones, so orphans are allowed and a new
parent gathers them. That costs a round for each child index when a parent's id is not fresh, which makes a
bulk load with explicit ids into a split tenant slow.

Moves were the hard part. Parents move before their children, but a batch of parents that was delayed across a
failover could land after the children's pass. Carrying children with each parent has no bound on its size.
Instead a move that shifts parents is followed by one that does not, with a fence between them. It reads the
child indexes once more and normally moves nothing.

## Starting in the right place
A first lookup that misses at its anchor probes the others, and the statement starts again where the row is.
The gateway notes that in one byte, without the key, since a wrong note is no worse than none.

**Measured** with `rookery-bench cuts orm` at 4 and 8 partitions: 1.8% and 2.2% cross, where the best possible
is 1.7% and 2.0%. See [docs/benchmarks.md](../docs/benchmarks.md).

**Left as it is.** Each gateway learns for itself, so in the first half minute after a cut about half of the
transactions probe. An id that the client chose, and a unique column such as an address, are still checked
everywhere on insert. A transaction whose first statement reads only a copied table stays where it began.
