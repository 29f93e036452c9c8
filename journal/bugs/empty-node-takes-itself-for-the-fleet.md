# A node on an empty disk denied other cells' databases

**How it showed.** Calls that reached such a node before its peers did were answered with "there is no database", or with the usage of one cell.

**Cause.** A node with no cell and an empty mirror takes the fleet for one cell. The relay and the fleet-wide lists asked that first, and waited for the mirror afterwards.

**Fix.** Every call waits until the node has its cell and a roster, but for the few that must work without and say what they leave out. Lists take their cells from a mirror that has caught up,
and so does the relay before it lets "not found" stand.

**Test.** `a_node_on_an_empty_disk_denies_no_database_of_another_cell`.

**Cost.** One more round trip to the directory for a list, or a name that does not exist; not measured.

**Attacked.** An independent review read the fix and reran the script. By reading it found a sibling: a status of another cell that came from such a node passed for whole, so `fleet drain` could take a node that it did not
list for empty. [Such a cell now counts as not heard](drain-taken-for-undone.md).
