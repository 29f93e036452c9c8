# A salvaged directory never listed the databases that it had missed

**How it showed.** One replica of the directory was away while a database was created, and the other two were then lost and forgotten. The database had lost nothing
and went on serving, but could not be managed. Its name was given away, and its URL then opened nothing. Revoked tokens and retired passwords came back likewise.

**Cause.** The survivor's rows were taken as they were, though the mirrors of other nodes had come further.

**Fix.** A leader of the directory that was salvaged, or has a voter that is barred, answers nothing until it has asked the nodes for a mirror beyond its own last version
(`control/src/directory/recovery.rs`). After a salvage it waits for every node that is not forgotten, and says so. It takes over the latest mirror in one commit: databases with their
owners and passwords, tokens, quotas and suspensions. It erases nothing on the way. Every mirror then reads the feed afresh, and the root asks the other cells for their names.
While a replica of the directory is away, the nodes of a new database flush its record before the creation is acknowledged.

What remains: a change of which no disk that is left knows. For a new database that takes a replica of the directory that lags with its links still up, and the end of every process
of the cell within five seconds. Its partitions are then kept, and not listed.

**Test.** `a_salvaged_directory_takes_what_it_missed_from_the_mirrors`, `a_database_that_the_directory_missed_is_listed_again_after_a_power_cut` and
`a_salvaged_root_gives_away_no_name_that_another_cell_has`.

**Cost.** A salvaged directory waits for a node that falls silent just then. A split that it had missed and that is still under way is called off. With a replica of the directory away,
each creation flushes three stores; not measured. A page of the feed has one more field.
