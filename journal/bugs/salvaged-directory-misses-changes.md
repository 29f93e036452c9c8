# A salvaged directory never listed the databases that it had missed

**How it showed.** One replica of the directory was away while a database was created, and the other two were then lost and forgotten. The database had lost nothing
and went on serving, but could not be managed. Its name was given away, and its URL then opened nothing. Revoked tokens and retired passwords came back likewise.

**Cause.** The survivor's rows were taken as they were, though the mirrors of other nodes had come further.

**Fix.** A leader of the directory that was salvaged, or has a voter that is barred, answers nothing until it has asked the nodes for a mirror beyond its own last version
(`control/src/directory/recovery.rs`). After a salvage it waits for every node that is not forgotten, and says so. It takes over the latest mirror in one commit: databases with their
owners and passwords, tokens, quotas and suspensions. It erases nothing on the way. Every mirror then reads the feed afresh, and the root asks the other cells for their names.
While a replica of the directory is away or lags, the nodes of a new database flush its record before the creation is acknowledged.

What remains: a change of which no disk that is left knows. For a new database that takes the loss of all three disks that hold it, or else the end of every process of the cell within five
seconds and a survivor that is put back to an older disk. Its partitions are then kept, and not listed.

**Test.** `a_salvaged_directory_takes_what_it_missed_from_the_mirrors`, `a_database_that_the_directory_missed_is_listed_again_after_a_power_cut` and
`a_salvaged_root_gives_away_no_name_that_another_cell_has`.

**Cost.** A salvaged directory waits for a node that falls silent just then. A split that it had missed and that is still under way is called off. With a replica of the directory away,
each creation flushes three stores; not measured. A page of the feed has one more field.

**Attacked.** An independent review salvaged either cell's directory during and after a passage, had forgotten nodes return, and cut the power, all in the simulator. It found and fixed:
- [mirror-outlives-a-loss.md](mirror-outlives-a-loss.md), [salvage-takes-back-a-database.md](salvage-takes-back-a-database.md) and [charter-is-removed.md](charter-is-removed.md).
- A replica of the directory that lagged with its links up left a new database in no flushed mirror. The leader now waits up to 20 ms for every replica to have the log before it hands out a page with tenants,
  and has the mirrors flushed otherwise (`a_database_that_a_lagging_replica_of_the_directory_missed_is_listed_again_after_a_power_cut`). The cost is not measured.
- The test of the power cut passed without the flush, since a crash in the simulator often keeps what was not flushed. It now runs twelve seeds, and fails without it.
