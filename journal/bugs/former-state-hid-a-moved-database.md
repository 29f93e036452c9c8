# A rewound database that had changed cells did not exist for the nodes of its first cell

**Found by.** A rerun of the case of [the purge by nonce](purge-by-nonce.md).

**How it showed.** Logins through those nodes were told that the database does not exist, for as long as its former state was kept.

**Cause.** A login names the former state's id. The search found that one among the first cell's dropped databases, and looked no further.

**Fix.** A search that finds a dropped tenant asks the root who has the name now, and prefers that one if it has the same login.

**Test.** `a_rewound_database_that_changes_cells_is_still_reached_through_every_node`.

**Cost.** One question to the root for a login to a dropped database.
