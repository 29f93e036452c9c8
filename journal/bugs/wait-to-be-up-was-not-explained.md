# A node that was not `up` did not say which replica it waited for

**How it showed.** In one run of chaos, all nodes were `up` only after 68 s. It did not recur in 87 tries, and nothing had recorded the cause.

**Cause.** `fleet status` said only "its replicas to catch up", and only to whoever asked at the time.

**Fix.** It now says how many are behind, and of one, where its log ends and whose it must reach. A node that has yet to catch up on its disk logs what it waits for every 10 s. Chaos prints the same for the node that was last.

**Test.** `a_node_that_was_out_of_touch_has_not_caught_up_while_a_voter_has_a_longer_log`. The cause of that one wait is still not known.

**Cost.** One more pass over the replicas for each status. Not measured.

**Attacked.** An independent review only read the new text and its logging, and found no fault. It did not bring about a wait for a replica. A node that was restarted while a peer was dead named that peer in its status.
