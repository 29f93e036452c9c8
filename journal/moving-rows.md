# Rows moved in ordinary transactions

This design has been [replaced](rebuilding-beside.md), all but the fence and the pace.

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

## Reading only what moves
The mover first read every index whose placement had changed, so moving one family read the tenant. The
map cannot list the families that changed: its table keeps fingerprints, and its buckets keep nothing. But
a key that stays shows that its whole family stays, or its whole range, and the search jumps over that. Moving
one family of twenty now reads less than twice its own rows (`moving_one_family_reads_little_more_than_its_rows`).
The work is the rows moved, plus one seek for each range, or for each family if the map has a table or buckets.

An index that *floats* has no such keys. One that follows a parent is read only at partitions where the
parent lost rows. One that is placed by columns outside its key is read in full, though locally.

## Pace
| tried | how it went |
| --- | --- |
| Rest as long as each batch took, if the tenant is in use. Snapshots at full speed | Blind to other tenants, and to how much was harmed |
| One rate for each node, halved when a quarter second's p99 is 1.5 times the calm one | A p99 of ten statements is mostly noise, and noise halved the rate |
| The same with the p99 smoothed over about a second, and gentler steps | Kept. Replica moves leave p99 at 1.0 to 1.2 times what it was |

The signal is the statements' own latency at the backend, because that is what was promised, and it shows
disk, processor and locks alike. The least rate is 4 MiB a second, so that a repair always ends.

## The price of this design
Pacing does nothing for the larger part of what a move of *rows* costs the foreground. While a key has two
possible owners, an insert locks it at both, and a transaction whose old rows have not moved yet puts its new
ones at the other partition. So most transactions cross partitions for as long as the move lasts. Copying
behind the scenes and handing over at the end (the first option) would not have that. It was not built.

p99 during a move over p99 before it, at about 2,000 transfers a second ([benchmark-runs.md](benchmark-runs.md) has the setting):

| | to 4 by hash | to 8 by family | to 1 |
| --- | --- | --- | --- |
| paced, with witnesses; transactions start at the new owner or the home | 3.8 | 1.9 | 4.8 |
| they start where their first row is found, even at a partition that is leaving | 2.8 | 2.0 | 1.9 |
| the same on a larger tenant, with a longer run | 2.1 | 2.2 | 2.0 |

The tenant that is hashed and at rest already has 1.7 to 3.3 times the p99 of the whole one, so the first
column is mostly the new layout and not the copy.
