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

The fourth (`coordinator/src/route/fresh.rs`). Sequences behave exactly as on a whole tenant, and a forgotten
`setval` still ends in 23505. A `gen_random_uuid()` key is fresh with no ceiling at all.

Three things were wrong in the first drafts, all found on paper. `setval` backwards gives a value twice, so a
ceiling is for one *streak* of a sequence. A survey that locks the end of the index can deadlock with the
inserts that it is for, so it reads the lock table instead. And one round of that can miss a key that is on its
way between two partitions, so there are two.

## Lists of children
1. *All entries with one prefix are together, wherever that is.* It needs no parent, but an empty list and a
   first child must lock everywhere, and those are the common cases.
2. **All entries under a parent are in the parent's partition** (`coordinator/src/route/parents.rs`). Finding the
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
The gateway notes that in one byte, without the key, since a wrong note is no worse than none. That left 23% to 38%
of the ORM's transactions probing: there were 80,000 tasks and three gateways, so most lookups were a gateway's first.

1. *Blocks of ids* would name the partition, but only of rows born after the cut, and never of an address or a uuid.
   In that run they would have saved about a quarter of the probes.
2. *A look into the gateway's own replicas.* It is exact on three nodes and useless on thirty, and it would make
   every follower's cache hold the working set.
3. *Each partition publishes its keys.* It needs a task, a cursor and a rule for when to read them again.
4. **A detour brings the next 512 keys of its partition along,** as a cache miss brings a whole line. Nothing is kept at
   the partition and nothing runs in the background, new rows are learnt as old ones are, and the price is paid only
   by a miss, which it about doubles. An index of over two million rows is left out, since its notes would not last.

The fourth, and the others were not built. Probes fell to 4% to 6% of transactions, from the first seconds after a cut.

## A transaction that begins with a copy
An order reads a price first, and that says nothing of whose order it is. It stayed where it began, so three in four
did all their work from afar and committed at two partitions.

1. *Carry its locks and a digest of each read* to the new anchor. Every kind of read would need a form that can travel,
   and the trace would lose them, so the next cut would see no reason to copy the table.
2. *Fail the second statement and start again,* as a first one does. A price that had changed meanwhile would then abort
   a transaction that has only read, which is promised never to happen.
3. **The gateway begins a second transaction, which answers the earlier statements again** (`backend/src/replay_log.rs`).
   If the bytes are the same, the first is rolled back. If not, the first goes on, and the client has lost only time.

At first the gateway did so only when its notes named another partition. A wrong note then left the transaction where it
was, where it locked a fresh key and so counted as crossing: 3.6% in the first seconds of a schema whose best is none. It now
begins again whenever the row floats, because only a beginning can be sent on.

**Two recipes were missing,** both found with `cuts market`, which the cutter had not been written for. An insert under
an undeclared parent took a detour every time, since its new id is no argument. And so did an id that was sent as text and cast.

The figures are in [benchmark-runs.md](benchmark-runs.md).

**Left as it is.** Ids are drawn at the home, which costs most inserts a round trip: that is the price of their order.
An id that the client chose, or a new value of a unique column, is checked at other partitions, and no layout can
spare that. The cutter may hash such an index, so that one partition is asked and not all.
