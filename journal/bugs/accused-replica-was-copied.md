# A replica that was known to differ was copied, and could lead

**Found by.** An independent test.

**How it showed.** A repair copied the accused follower, and the alert then named the sound replica. With the other follower down, a split copied it and compared the copy with that same replica.

**Cause.** Nothing looked at the recorded difference. A comparison put the replica that was copied last among the followers, and asked the leader only if no follower could answer.

**Fix.** An accused replica exports nothing unless it leads, is left out of a move's pins, gives up the lead, and stands only if no other is elected (`yielding.rs`). A comparison asks the leader before the replica that was copied.
An independent test of the fix found that a move which named an accused replica as its leader never ended. It now ends with another leader, and `db move --wait` says why.
Each node also has the large replicas that 0.3.0 left it compared once, at its first start (`uncompared.rs`), since [a torn flush](flush-missed-a-new-tree.md) leaves no sign.

**Test.** `a_large_replica_is_not_copied_from_one_that_is_accused`, `a_leader_that_is_accused_hands_over_and_is_not_elected_again`, `a_move_neither_copies_an_accused_replica_nor_compares_one_with_itself`, `an_accused_replica_leads_only_while_no_other_can`, `a_replica_that_an_earlier_build_may_have_left_wrong_is_compared_at_the_start`.

**Cost.** The handover ends the open transactions. Where only an accused replica can lead, its election waits 2 s. A start, an election and a checksum each read the record of differences.
