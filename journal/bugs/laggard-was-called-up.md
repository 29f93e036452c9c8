# A node that was far behind was called up

**How it showed.** A node was paused while 300 MB were written, and was `up` the moment that it woke. Stopping the next one stopped all commits.

**Cause.** Only a restart made a debt, and `up` looked at nothing else.

**Fix.** A node that was paused or out of touch asks its peers again, and is not `up` until its logs are as long as theirs were. Nor is one that hears no
majority of some partition.

**Test.** `a_node_that_was_out_of_touch_has_not_caught_up_while_a_voter_has_a_longer_log`.

**Cost.** A node is not `up` for a round trip after a peer returns.

**Attacked.** An independent review reran the case, which held. Reading found [a wait without end](succeeded-peer-never-expired.md) after a pause.
