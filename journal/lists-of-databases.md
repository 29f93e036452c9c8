# The archive's lists of databases

`fleet restore` learns from one list for each cell which databases there were, and their logins. Each list was a copy of its directory. But a directory on old disks
lacks databases that never ended, and a cell that is down keeps those that did. [Three bugs](bugs/lists-took-absence-for-an-end.md) came from that.

## What failed
| tried | how it failed |
| --- | --- |
| The list with the highest version counts, and the version begins with the term. | Old disks go through lower terms again, so a list of the history that was left stayed the highest. |
| A leader that sees a change in its term removes higher versions. | An election hides the change, and an unrelated change displaces the only list with later logins. |
| A former cell lists a database until it sees it in the new cell's list. | If it goes down just then, no later drop reaches its list. |

## Two designs
The first kept every list until each of its databases was in a later one or had a *sign*: an empty file that a drop writes and an undrop removes. A restore would read all lists, less the signs.
It was not built, for three reasons.

- A bucket may forbid removing. An undrop then cannot remove its sign, and the database is lost in silence.
- Such a bucket already has every list that earlier releases wrote, and no signs. Reading them all would revive every database that was ever dropped.
- Signs need a rule of their own to stay bounded, and a list and its signs are not written at one instant.

The second was built. A leader reads its cell's latest list, and **carries** into the next one each database that it does not serve and has no record of. The version is above all in the archive.
A restore reads one list for each cell, as it always did, so the places of earlier releases mean what they meant. The rules are in `control/src/directory/lists.rs`.

A database that leaves a cell is carried like any other, until a later list of another cell has it. That replaced the wait at the end of a move between cells.
An end is named in the list of the cell where it happened: for as long as the database is kept, and after a purge for as long as another cell's list has it.

## What it costs
A change writes one list and removes one, as before, and now confirms the leader first. An election writes none unless something changed; it wrote one before.
While a cell carries anything, it reads the other cells' changed lists and asks their directories, every 10 s. The place has one list for each cell, and no other new file.

## Wrong guesses
- That any drop in the directory is proof of an end. Old disks may hold a drop that the lost history undid. A drop that is older than the list which had the database served now ends nothing.
  Within one history the feed's versions show that exactly. Across two they do not, since terms repeat, so the drop's time must agree too. A wrong clock can then keep a database listed, or leave this case as it was.
- That a carried database could count as listed by the carrying list. A former cell that went on writing lists would then outvote a drop. It keeps the version of the list that last had it served.
- That two cells could each drop a database once the other lists it. Both may be former cells. The other's list must be the later.
- That refusing a name with two live ids is enough. An operator who restores a lost database under its name would be refused for good, so `--partial` takes the one that was served last.

Before format 12 a list is named by its cursor, so that a leader of the earlier build comes after it. At first it could not say what it carries or what has ended; [now it does](old-directory.md).
