# Keeping dropped databases

## The problem
A drop erased every replica at once. A `DELETE` that a proxy held back then erased the next database of that name
([no call can tell it from a new one](bugs/late-call-overtakes.md)), and so did a slip of the hand. What cannot be prevented has to be made undoable.

## Where a dropped database lives
| option | verdict |
| --- | --- |
| A new kind of record, keyed by id | Not built. Repair, drains, salvage, strays, recovery and the packer all go through tenant records by name. Each would need a second path, and one that was missed would lose data |
| A flag on the record | Not built. The name would stay taken, and the record's shape is sealed |
| **Rename it to `NAME~ID`, which no customer can ask for** | Chosen. All that looks after replicas goes on unchanged. What must *not* see it (logins, lists, quotas, bills, backups) asks the mirror for `served()`, and a place that forgets to errs on the side of keeping |

Three things did not follow from the rename.
- Erasing the replicas had also been what stopped a gateway that had not heard of the drop. Now the replicas' nodes refuse sessions and end the leader's term.
- In mid-passage the old cell looks the tenant up by name, took "not found" for "arrived", and would have left it arriving for good. It now renames its own record, and frees the name.
- A ledger that was closed did not move its clock on, so an undrop would have billed the whole time between.

## The day
Wall clocks may be years off, all of them together. The leader adds five minutes to a row for each five that its steady clock has seen since *it* read that row,
so leaders that alternate count no time twice, and a jump counts for one step. One clock for all drops would be fewer writes, but a leader
with an old reading could then jump it past a drop that was made while it lagged.

Counting alone was not enough: the simulator's steady clocks run at rates of their own, and the first story lost its database before the day was over.
So the cell's wall clocks must agree too, or else two days are counted.

## The bound
A program may drop and create within its quota for ever, so neither call may be refused, and something has to be purged early.
| rule | why not |
| --- | --- |
| Count dropped databases against the quota | Breaks that program |
| Purge the oldest drop, when another is dropped | A late `DELETE` or a script gone wrong would erase, and a test loop would push out the one real database |
| Purge when a disk is short | One customer's growth would erase another's mistake, and a slip on a full disk would be final |

A drop takes no new room, so only creating and resizing purge, and only the same customer's. Databases that lived for a day or more all
existed together a day ago, so the quota bounds them already, and they are never purged early. Of the rest the shortest-lived go first. A row has the time of each creation; [the bill did not do](bugs/grown-database-was-purged-early.md).

The price: a database that is hours old, holds more than is free on one of its nodes, and is dropped by mistake, is lost if its customer creates another first. `db drop` warns of that.

## Nothing on any disk
A range deletion only hides rows, and ranges under 8 MiB were never compacted. The shared log gives files up only past 256 MiB. So on a quiet node purged rows stayed for good.
A purge now flushes, compacts its range and rewrites the log, on a thread that rests ten times as long as it works. The engine's own forced rewrite gives up files without its
barrier for writes under way, so that step runs under the log's write lock, and only the copying runs beside writes.
Replicas that merely move away are not treated so: the autopilot moves thousands, and each compaction rewrites the whole first level. A key for each tenant would cover those too, and was not built.
