# `db move --wait` said that a node was lost when it had been drained

**How it showed.** In [the check at 3239a77](../promise-checks.md#the-check-at-3239a77), a move's node was drained during the copy. The command said that it "was lost during the move", and every node was up.

**Cause.** It guessed the reason from the node's not being among the replicas. A move is steered away from any node that is leaving, and no reason is recorded.

**Fix.** It says what it knows, names both reasons, and points to `fleet status`.

**Test.** `a_move_that_ends_elsewhere_does_not_claim_that_its_node_was_lost`, of the words alone.

**Cost.** None.

**Attacked.** An independent review read it: the condition is unchanged. It saw the new words twice, among moves and drains on real processes.
