# Restarting while a zone is down

**This was [taken out again](bugs/restart-by-proof-lost-commits.md),** since the two costs below are lost commits. Only the epochs (RUN-7) remain.

**Problem.** With one of three zones down, a clean restart of any other node stopped its databases until an operator acted. A restarted replica had to hear from
every member ([old-disks.md](old-disks.md)), even where [its machine proved](going-on-by-proof.md) that it had forgotten nothing.

| option | |
| --- | --- |
| a proved disk skips the recall, as in plain Raft | not built. The recall is also how bars, later lists of members and peers' knowledge of runs arrive, and a proof can be stale |
| **it recalls as before, but passes over members that are away, once it makes a majority with current voters** (P16) | built. It needs that majority to serve in any case, and no message or record changes |

It waits 0.9 s after the first report before it takes anybody for away. One loss never needs that. But two nodes that were forgotten, or that have both gone back to disks which they left,
would otherwise race a third that runs and knows better.

## What the model found
MODEL-3 now asks for service without any one zone after mere kills, and failed in two steps before the change. With P16 alone it lost a commit in two ways, both foreseen by reading. Each is now a scenario.

1. **A stale proof caught up by restarting.** A node runs elsewhere on a copy, as run 6, and commits with B. Its first machine still has the proof of run 5. Started there it is refused, as a second run 6.
   Started there *twice* before it meets a peer, it is run 7, and elects the laggard C. That is what happens to a machine that is cut off, replaced, and then tinkered with.
   - A list of a disk's own runs would show that run 6 is not among them, but a peer overwrites what it knew of run 6, and keeping it takes a new record and message.
   - A run that nobody has heard could pass no proof on. Then a kill in mid-start would lose it.
   - **Built:** a run without proof jumps to the next multiple of 65,536, and one with proof adds one (RUN-7). It costs two bytes in an envelope, and earlier builds read it.
2. **A restart forgot that a bar's lifting was not yet known to all** (BAR-5), which is kept in memory only, since a restart used to ask all. So a node that was ever barred does not count for P16.
   That is stricter than needed: it lasts until the node has a new disk.

## What else was thought through
| case | outcome |
| --- | --- |
| the disk is put back, or a copy is swapped in, on a machine that stayed on | it is behind the kept stamp, so it is old |
| a copy taken while the node was stopped, with no run since | proved, and rightly. Its first write makes the other copy old |
| it ran meanwhile under another user, or in a container with its own `/dev/shm` | as on another machine: a new epoch |
| a snapshot from the first write after it caught up elsewhere, on the first machine | its previous mark agreed with the stale stamp. A proof now holds only within its epoch |
| a kill between a write and its stamp, or a write that was never synced | the disk is one write ahead, nobody was told of that write, and opening the log syncs it |
| a failed sync | the node exits without keeping the stamp. The disk has that write or lacks it, and both are current |
| a disk that lied about its syncs | it is behind the stamp, so it is old |
| a partition that was created while the node ran elsewhere | its third member may never have heard of that run. So only a whole replica passes anybody over |
| a test that drops unsynced writes and leaves `/dev/shm` | the proof is true. One that removes the file gets the old behaviour |
| **a virtual machine put back with its memory** | **the proof is false.** A peer that has heard a later mark or run refutes it, and the node then recalls from all and raises the alert. If the only such peer is away, a commit can be lost. Nothing that a process can read tells, so it is a stated limit |

## What it costs
- The last row. Before, only a process that went on running in such a machine was believed, and one that restarted there was not.
- A node that was forgotten while it was only cut off can go on with [a second disk that was given up](#two-disks-that-were-both-given-up), though that one has restarted. Before, both had to have run throughout.

## What a review found
- [An old disk was proved by its repair](bugs/old-disk-was-proved-by-its-repair.md).
- A run without proof under an earlier build begins no epoch, so one left disk still lost a commit. We had taken that for too rare to close. The format in force is no test, since a left disk learns that from its peers.
  A disk now notes when it has caught up from all while format 7 is in force, and passes nobody over before.
- A node that has gone on, and then hears from anybody that it was barred, now recalls again without its proof.

## Two disks that were both given up
In the first history A and C are killed, B is cut off, and A and C start again on machines that stayed on. At first we let them serve: both are current, and they are a majority.
In the second, while A and C are dead, C is forgotten, and A is forgotten too, or runs on another machine, on a copy or on an empty disk. B commits. Then it is cut off as before, and the first A and C start.
Nothing has touched their disks or their machines' memory, and they hear only each other. So they served in the second too.

A test showed that on real processes: they served old rows, and confirmed a commit that was gone once B returned. The release waits there.

So **only a peer that has itself caught up counts.** Nodes may restart one after another while a zone is down, but two at once wait for the third, or for an operator, as they did before.
What remains needs a node that was forgotten while it went on running.
