# A write that was sent again got 40003, though it had never begun to commit

**How it showed.** `a_lone_write_that_has_waited_long_for_a_lock_has_no_unknown_outcome` failed when an unrelated task changed its schedule. Under 12 seeds, 3 gave 40003 after 30 s.

**Cause.** Two of three replicas die. The write had waited long, so its gateway knew that it had not committed, and sent it again: to the other dead node, whose link had yet to time out.
That step needed no consent, so its outcome could be learned only from a leader.

**Fix.** A step that was lost and is sent again needs its gateway's consent to commit.

**Test.** `a_lone_write_that_is_sent_again_to_a_dead_node_has_no_unknown_outcome`.

**Cost.** One round trip, for a lone write that a failover has already delayed.
