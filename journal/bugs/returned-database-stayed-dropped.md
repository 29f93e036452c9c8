# A node said that a database had been dropped, though its cell was back

**How it showed.** On real processes, in [an attack on another fix](two-cells-returned-at-once.md). A cell was lost and forgotten, and came back. Its database was listed again, but one node of another cell
ended every new session at its first statement with 57P04, "has been dropped". Nothing was lost.

**Cause.** A node remembers the ids of other cells' databases that a session has looked for in vain, to end their other sessions. It never forgot one, since a database that is dropped stays so.
But one whose cell is given up is missed in just the same way.

**Fix.** A search that finds the database, as each login does, takes it off that list (`control/src/node/tenants.rs`). The list also has the name under which it was missed, so an old session of a database
that was renamed at its return ends no session that uses the new name.

**Test.** `a_node_whose_session_missed_a_database_serves_it_again_once_its_cell_is_back`, with the name free and taken. On real processes, three sessions in a row got the error without the fix, and none with it.

**Cost.** A name for each of at most 4,096 entries.

**Attacked.** On real processes with two cells, a database was dropped and created again eight times, in either cell, four times while a node was frozen. Every node had an idle session, a busy one, one in a transaction, and logins.
All those sessions were ended, no read that began after the drop succeeded, and no write reached the new database. In four runs in which a forgotten cell came back, all nine nodes served new sessions. In one without the fix, the three that had missed the database did not.

An idle session from before the loss goes on if its database has kept its name. If that was renamed, it is still ended with "has been dropped", as before the fix, and its client must connect under the new name.
By reading, and not reproduced: a search that misses the database just before its return, and ends after a login has found it, can end that node's sessions until the next search finds it.
