# Rows move in ordinary transactions

**Problem.** Rows must go from any layout to any other under load, with exactly one owner at every
instant (R5), a pause that does not grow with the data, and recovery from a crash at any step.

**Options.** Only the third was built, so this is reasoning and not a race.

1. Copy, follow the log, fence, hand over; the design's starting point. It needs a second way to apply
   entries, filtered by layout; rows at the destination that are there and yet invisible; a recovery
   for each phase; and a sweep afterwards. A floating row is owned by whoever has it, so it cannot be
   there and invisible without a second key space.
2. Write to both owners while a copy runs. The same trouble with floating rows, and every write
   crosses partitions.
3. Let the layout name both schemes, look for a key under both, and carry rows across in small
   transactions that delete at one partition and insert at another.

**Decision.** The third. Lookups under several owners had to exist anyway, for floating indexes, and so
did atomic commit. A move adds no state to recover and leaves nothing to clean up, and a schema change
in the middle of one is just another transaction.

**What it costs.** While rows move, a key that is changing owners may take two lookups, and a miss or
a scan locks at both. A move cannot be dropped at once; it can only be finished or moved back.

**The two pauses** are the changes of layout at the start and the end. Aborting whatever was running
would be simpler, but at 5,000 transactions a second that is dozens of errors each time, and `pgbench`
stops at the first. So a fence holds new transactions for at most 100 ms while running ones end, and
is lowered again if they do not. The ninth fence in a row aborts them, so that one idle client cannot
hold a move up for ever.

**The mover never waits while it holds a batch,** so no tenant's transaction is ever the victim of a
deadlock with it. A row that is busy is fetched afterwards, alone.

**Copied tables** are filled by the first transaction, without locks at the takers. Writers to such a
table wait for the whole copy, which is why only small tables should be copied.
