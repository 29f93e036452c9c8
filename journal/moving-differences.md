# A move copies differences, and lays them over the indexes

**Problem.** The mover [rebuilt every index that changed](rebuilding-beside.md), whole. Going from four partitions to five copied everything, and so did moving one
family of a thousand. That design had been chosen on paper. Hashing was modulo the number of partitions, so even a perfect mover would have moved four fifths.

## The race
Four prototypes ran on one real store, with no log and no network: 315 MB in a table of parents, a table of children with surrogate ids, and an index of those.
No key says which family its row has. They are `crates/replication/storage/examples/movers.rs`, last in ec1b0775, and 32a77d7a removes them.
These are quick builds on a machine whose load was about 80, so trust the bytes. Where there are two times, the first is from a run on cores of its own, which was cut short.

| | rebuild all | differences | 240 buckets in the key | divide in place, then move |
| --- | --- | --- | --- | --- |
| 1 to 4: MB given to the store; in its files | 315; 863 | 291; 790 | 236; 450 | 551; 1,037 |
| 4 to 5 | 315; 812 | 77; 392 | 62; 312 | 378; 811 |
| one bucket of families | 315; 802 | 3; 172 | 1; 0 | 64; 35 |
| 1 to 4, MB of the tenant a second | 96, 27 | 56, 26 | 63 | 26 |
| 4 to 5 | 126, 43 | 154, 69 | 570 | 117 |
| ten entries in the order of an index, µs | 13, 31 | 11, 53 | **428** | 30 |
| a whole index in order, ms | 44, 175 | 46, 99 | 60 | 73 |
| a row by its id alone, µs | 4.4, 39 | 4.4, 8 | **83** | 6 |

- **Buckets** move best, and lose all the same. A partition has 48 of them, so each short scan is a merge of 48 seeks, and a floating row is looked for in each.
  That is paid by every transaction for ever, to save on something rare. Every stored tenant would also have to be rewritten, and again whenever the cut chooses other families.
- **Dividing** rewrites what stays as well as what goes, since they are interleaved.
- **Differences** cost nothing once a move is over, and are kept. They cost a first split more work than the rebuild did: each row that leaves takes a mark and a tombstone.
  And scattered tombstones make the store compact the files that they fall in, which is most of the 392 and the 172 MB.

## How rows are present and yet unseen
Filtering by ownership needs a key that tells its owner, which no floating row has. A mark inside each row would have the move write the tenant's rows, and an abandoned
move would have to be purged. So a shadow stays where it was, in a run of its own, and holds the rows that arrive and a mark for each that leaves. The handover makes it an *overlay*,
which only `View` knows of. A partition that had none of an index adopts the shadow as before, so a new partition writes its rows once.

Applying may not read (APPLY-4), so a write cannot ask whether its row is still in the overlay. It goes to both, blindly. That makes folding idempotent, and so it needs no locks and no
field in `State`. An entry of the log names only a range, and each replica folds it from its own store.

## What leaned on the shadows being whole
All four were found by writing the rules down, before any test ran.

- *A parent's place stood still while its children were copied,* since it was read from shadows. Now a parent that stays has no entry, and its place is wherever the tenant has it at the moment.
  Two attempts at one batch could send an unchanged child to two targets or to none. So the source commits its marks first, with the destination in each, and they are the decision (COPY-3).
  A child then finds its parent's destination at its own partition, and the messages that asked every target are mostly gone.
- *A parent gathered its children when it arrived in a shadow.* One that is deleted and inserted again arrives nowhere. Gathering for every written parent would read a hot parent's whole family in
  each round, under the fence too. So a note says whether its key came or went (SHADOW-5).
- *Catch-up looked at every key.* Each source now drops those that have no entry and stay, side by side (NOTES-1). A row that was deleted between being read and being marked would have had no mark,
  and its copy would have come back. So a mark is written even for a row that is gone (ENTRY-4).
- *The handover counted the rows anew.* It now adds the shadow's size, so a count that was wrong stays wrong.

A floating row whose placement is unchanged moves only when its parent leaves the same partition. One that an update has parted from its parent is no longer brought back by a re-cut.

## Hashing
Jump hashing needs no table, but agrees with the modulus nowhere, so every stored tenant would have moved whole once more. A table of buckets that starts as the modulus does not (`layout/src/buckets.rs`).

## The comparison
Only keys with an entry change at the handover, so only those are hashed, with any row that stays where nobody would look for it. Each batch of catch-up after it is compared again (COMPARE-3).
A write whose note is lost after its key was compared is still unseen: a second record of all writes would be made by the same code as the first.
