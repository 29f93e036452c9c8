# The last replica never went on if it had missed a whole move

**How it showed.** On real processes. A follower is down while another replica moves. The two that are up to date are lost, and the follower returns. After `fleet forget` of both, the database stayed down.

**Cause.** The node that the move had emptied told it of the later list, but it kept that only while it recalled. A replica takes its list from the log, and no log was left. So it still counted on the emptied node, and believed that a majority remained.

**Fix.** A replica that is behind keeps the latest list that it has been told of, in memory. That decides whether it asks to go on, and whether `fleet forget` names its database. Whether it may go on is judged as before (SALVAGE-2).

**Test.** `the_last_replica_goes_on_though_it_missed_the_whole_of_a_move`, with and without a restart, and `the_last_replica_goes_on_after_a_move_that_it_missed` on real processes.

**Cost.** A list in memory for each replica that is behind a change of members. No format changes. Not measured.

**Attacked.** An independent review read how the kept list meets leaps, salvage and erasure. On real processes a follower was frozen through two moves, which replaced both its peers, and the new ones were lost. `fleet forget` named the
database, it went on at once, and the two set their replicas aside when they returned. The story had lost two things of the script that it replaced, and has them again: 20 s for the move, and a forget only 2 s after the restart.
