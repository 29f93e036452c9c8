# A graceful stop gave open transactions four seconds, and not seven

**Found by.** An independent test of a fix.

**How it showed.** With names, a transaction got 40001 four or five seconds after its leader's SIGTERM.

**Cause.** The node waited for its pools for at most six seconds, and then for transactions for one. Without pools the first wait ended early.

**Fix.** Both the gateway and the former leaders wait until seven seconds after the handovers began.

**Test.** `a_node_that_stops_gives_the_transactions_that_it_has_carried_seven_seconds`.

**Cost.** A node with an idle transaction takes those seven seconds to stop.
