# A database was taken back with a list of partitions that was out of date

**How it showed.** By reading, and then in the simulator. The old cell failed just as a passage ended, and the database was split in its new cell. That was lost and given up, and the old one came back and took the database back.
When the new cell returned, it let go of its own record. No directory listed the new partitions after that, so nothing would have moved, repaired or dropped them.

**Cause.** [A cell that returns](passage-to-a-lost-cell.md) took any other cell's record for the later one.

**Fix.** It first hands its record over. The other cell adds the partitions that it lacks, and then keeps those that the database's home names, as after a recovery (LOSS-5 in `control/src/directory/root/losses.rs`).

The test showed a second bug, which needs no split. The leader in the cell that had returned refused the move home, since it still took those nodes for forgotten until they had linked.
The steward gave the move up, and made the foreign replicas its goal, so the database stayed out of reach for good. It now gives up no move of a partition whose voters it does not know, and tries again.

**Test.** `a_database_that_is_taken_back_keeps_the_partitions_that_it_was_given_in_the_lost_cell`, with a split, and with two merges.

**Cost.** A split that was under way is called off, and `db show` tells of a split that was called off even if none was. A size or password that was changed in the lost cell is still lost. Not measured.

**Attacked.** An independent review read both fixes. On real processes, under writes, a database of two partitions was twice on its way to a cell that was given up and came back. It kept both partitions and every acknowledged row,
and could change cells afterwards. A split in the lost cell was not tried there.
