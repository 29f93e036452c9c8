# A cell that is given up stays out

## The problem
A cell whose nodes had all been forgotten could come back and merge itself into the fleet. It took a turn at the root, had every other cell end its passages, surrendered
partitions, renamed databases whose names were taken, and repeated its revocations. That was nine of eleven rules in `root/losses.rs`. Each rule had been added for a bug in the ones before
([one](bugs/late-offer-gave-two-cells.md), [two](bugs/two-cells-returned-at-once.md), [three](bugs/taken-back-with-old-partitions.md), [four](bugs/lost-cell-made-its-offer-late.md)), and sessions of a renamed database were still told
that it had been dropped. Also, a revocation was answered as done though a cell had not heard of it.

## Options
| | for | against |
| --- | --- | --- |
| Keep merging, and mend the two open bugs | A mistaken `fleet forget` heals by itself | Two histories are merged by inference, and every mend so far has needed another |
| The cell halts, and an operator empties its disks | The least code | Nothing can read those disks, so a mistake costs every commit since the last backup |
| **Each node sets its replicas aside, and starts over as a new node** | It reuses what a damaged node does, and the restore from files | The operator restores each database, and its URL changes |

The third was built. It was first meant to ride on a final `fleet forget` of single nodes, but that stays revocable, since a node may hold a database's only copies. So a cell's nodes ask for themselves.

- **Each node asks, and not only the directory's leader.** One machine that is switched on alone has no directory, and would serve by its mirror for good. It asks only while its directory is silent or its cell is missing
  from the root's records, so a healthy fleet sends nothing more.
- **Only a root's own word counts.** A cell is also missing from those records just after it is founded, and after the root has been salvaged.
- **A node that is asked for a cell checks first.** Its former mate has the same name, and would be let straight back into the cell that it has just left.
- **Replicas are set aside only in format 5.** A peer of format 4 takes the tombstone for a drop, and may be a live replica of a database that was changing cells.
- **A steward asks before it takes a replica from another cell.** The first version did not. In the seconds before it heard, a lost cell went on with a passage that had been called off, and moved a live database
  onto its own nodes, which then set it aside. The merging code had hidden that, by moving it back. The price is that such moves wait while no node of the old cell answers, until that is given up.
- **Renaming stays for one case:** a cell takes a database back from a passage, and was silent itself when the name became free. Giving up now asks each cell for its departures too, so no cell that answers loses a name.

## What the answers say
Every change to a fleet-wide record names the cells that did not confirm a copy. A first version would have trusted a cell's "I have caught up with the root". But an heir says that too, of its own records, so each cell is
also asked whether it follows a later root. That is one more call to each cell for each such change. Retiring a password needs none of this: the database's own partitions refuse it before the call returns.

## What stays a limit
Two forgotten cells that met only each other let a revoked token read, as did a former root beside a node that missed its succession. Finality does not help, since nobody who knows is in reach. Two ways to close them were weighed. [The first was built later](bugs/revoked-token-read-where-nobody-knew.md):
- Ask every cell's directory for each read, as for a change. Any one cell's outage would then take the console and `fleet status` from every issued token.
- Ask them once in each run. That closes the case of a restart but not that of a cut, and a node that restarts while any cell is down would refuse issued tokens, which it is documented to obey.

## The bystander's alert
The node that remembers more of a disk cannot judge it: once the disk has caught up, it no longer says where it began. And one old disk beside two sound ones is harmless, so that must not wake anybody.
So the node on the old disk raises the alert. It notes where its disk began if a replica goes on that would have waited had the disk been known for old, and compares that with what each peer later says of it. No message has changed.
The note was at first [only in memory](bugs/old-disk-alert-lived-in-memory.md).
