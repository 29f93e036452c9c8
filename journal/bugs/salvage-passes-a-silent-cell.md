# A salvage brought back a database that a silent cell had, or had dropped

**How it showed.** Found by reading. A node was away while a database moved to another cell, and was then the last of its own. If the other cell was down or had dropped the database, the node went on from its old replica, and its directory listed that.

**Cause.** Silence was taken for no, both by the salvage and by the directory's recovery, and neither asked about drops.

**Fix.** A tenant's partition is salvaged only once every other cell's directory has said that it did not drop it, unless that cell is forgotten. A directory that has recovered does not wait, since two might wait for each other.
It asks again until all have answered, and gives up what has left (RECOVER-6). It also records again the arrivals of the tenants that it relists.

**Test.** `a_salvage_brings_back_no_database_that_a_silent_cell_has_or_has_dropped`.

**Cost.** A database that has lost two disks waits while another cell's directory is down. The directory has one more row.

**Attacked.** An independent review only read the fix. It looked for a live database that another cell would call dropped, as after a passage there and back, and found none: a cell that is left keeps the partitions (C4).
