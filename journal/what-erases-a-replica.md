# What erases a replica

**Problem.** A node learned of a drop in three ways: a peer's tombstone, a row that its directory lacked, and a row that another cell's lacked. Each is an inference.
Forgotten nodes that are only cut off make tombstones of live databases, and a directory that loses commits lacks rows. So the code had grown a list of tombstones not to believe, and of cases
in which to wait, and six known issues lay between them: two erased or crippled a live database, and in four a replica stayed for ever. [One fix](bugs/salvage-forgot-a-drop.md) erased five live databases.

## The rules
They are END-1 to 6 in `control/src/recovery/disposal.rs`, and ASIDE-6 in `multiraft/src/host/aside.rs`.

1. **The directory records each purge and each retirement, for good.** That is one small row for each partition, as each node keeps a tombstone for good already.
2. **Only that record erases,** and only a replica that the node's own mirror does not give it.
3. **A directory that is behind the node's mirror is not believed.** For a moment after a cut has healed, the forgotten nodes' directory still has a leader, and a survivor's request can reach it.
4. **What no cell knows is set aside.** A mistake then costs a restore, so nothing needs to wait for proof.
5. **A tombstone only makes its hearer ask the directory.** If that lists the partition, the tombstone is cleared, and its node recalls like one whose replica was rebuilt.
6. **A partition that no record lists stays if its tenant's layout may have rows in it.** A directory can lose the record of a split that the home has carried out.

**What the stories found.** With those rules no replica was lost, and yet a client could get "has been dropped" for good: a tombstone also answers requests, and the search for a leader ended at the first.
A commit in doubt would even have taken that for "never prepared". So the search passes over the tombstone of a node that was ever forgotten, and such a node clears those of all listed partitions, and not only of its own.
Two more. A salvaged directory recovered only at its first request, so a purge at the forgotten nodes just after `fleet forget` had returned could be in the mirror that it took over. The command now has it recover first.
And a restore of a split database lacked the very commit that had been given up: it was acknowledged, and only prepared in each file. A restore now commits what all its writers' files have prepared.

## Options that we left
- **Count a tombstone as an empty report.** An old disk and a laggard could then finish their recalls and elect a leader of a purged or merged partition, with stale rows. To wait costs nothing, now that the directory always has an answer.
- **Set a retired replica aside where it used to wait for a silent node** (ASIDE-5). We built that first. In a cluster that was being upgraded, each drop with a node away then left three files of the dropped database. The wait is harmless now: a purge has none, and a record that is lost ends it.
- **Send drop records down the feed.** They would outlast more salvages, but every mirror would hold them for ever, or they would lapse. A purge that is lost now costs a file and an alert.
- **Let a later list of members clear a tombstone.** A stale replica could then bring a purged partition back, with no directory involved.
- **Ask "has it a row?" for "is it listed?"** A recovery unlists a tenant and keeps its rows, and so does a cell that a tenant has left. Those replicas would have stayed for ever.
- **Restore through the place for backups.** That needs less code, but a cluster need have no such place. So the new leaders pull pages from the node with the file. It applies the file's log under a scratch id in its own store, which bounds
  memory, and which a restart erases like any rows without a log.

## Why `fleet forget` of a node is not final
The plan was that a forgotten identity is never heeded again, and that its node sets its directory aside and starts over. We did not build it.
- **It would close nothing more.** The six known issues about replicas are closed by the rules above. The one that is left, a forgotten majority that serves while it is cut off, ends before the node can hear of anything.
- **It would not spare those rules.** A forgotten directory answers until its nodes have heard, and a salvage loses rows all the same.
- **It would cost databases.** `fleet forget` is what we advise for a whole zone, and for nodes that may only be cut off. A database whose three nodes were all forgotten serves again today, under its URL, when they return
  (`a_database_whose_nodes_were_all_forgotten_serves_again_when_they_return`). It would need a person and a new URL, and a split one would come back from files of different moments.
- **Stored bars would become orders to start over.** Format 4 keeps bars that were never lifted, on nodes of other cells that have long been back. And a node of the released build lifts its own bar, so both rules would have had to run side by side.
- **What would go is small:** BAR-4, BAR-5 and `Returns`, about 100 lines, which the model checks. Most of the saving that was expected lay in cells.

## Checked on real processes
The six scripts of the known issues passed, and stories in `sim/src/stack/sql/disposal.rs` have taken their place. A cluster of the released build gave a commit up and set its replicas aside, and was then rolled to this build,
with drops at each step. After `fleet upgrade` the old file restored with all 50,001 rows, and a purge removed it.

## A purge beside a silent node
Forgotten nodes obey their own directory until they meet the others. They hear just what they would if the one node that forgot them were dead. So a purge that is to spare the only replicas must also wait in some ordinary outages.
PURGE-1 to 3 in `control/src/directory/purges.rs` make those few: only a node that may have a replica of the directory, and has none of the database, is waited for. In a cell of three there is none.

The database waits as a dropped one that no call finds. We left these:
- **Refuse the purge meanwhile.** Programs that drop and create in a loop would stop.
- **Record the purge, and have each node wait.** A replica that no record lists is not repaired or drained, and would go on serving a gateway that is behind.
- **Set the replicas aside.** That needs room, and the database would come back only by hand and under another URL.
- **Wait for a day at most.** Time is no evidence. `fleet forget` is the operator's word, and ends the wait.

## What is left
- If the node that went on has a replica, the forgotten nodes erase theirs. Commits that only they had, which `fleet forget` gave up and the customer then purged, are in no file.
- Until format 10 is in force, a purge waits for nobody.
- Until `fleet upgrade`, a directory has no such records, and a missing row counts as before. No tombstone does, on a node of this build.
- The directories that a damaged node sets aside whole (`set-aside-N`) are not read. [A purge removes them whole](bugs/purged-rows-stayed-in-a-damaged-nodes-files.md).
