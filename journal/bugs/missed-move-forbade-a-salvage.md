# The last replica never went on if it had missed the beginning of a move

**How it showed.** On real processes. A node is down, and a new replica begins to be filled in its partition. The other two are lost, and the first returns. After `fleet forget` of both, the database stayed down and went on asking
for those commands.

**Cause.** Any later list of members forbade a salvage, lest the survivor had missed its own removal. But the node that knew the list had no log, so it could neither go on itself nor bring the survivor up to date.

**Fix.** A claim carries its list, and the survivor is judged by the latest that any node knows. That must have it as a member, have no majority without the forgotten nodes, and not be from after a leap that it missed. No member of
either list may have a better log (SALVAGE-2).

**Test.** `the_last_replica_goes_on_though_only_a_node_without_a_log_knows_that_a_move_had_begun`.

**Cost.** A list in an answer. A survivor that had also missed the move's end [still never asked to go on](missed-whole-move-forbade-a-salvage.md).

**Attacked.** An independent review only read this fix: a later list that lacks the survivor, a dropped partition, a list from after a leap, and a joining member with the better log. It found nothing beyond the known issue. It ran no move, but only
[a salvage without one](both-survivors-were-salvaged.md).
A later review ran [a salvage after two missed moves](missed-whole-move-forbade-a-salvage.md).
