# pg_stat_activity and pg_locks left out a silent node without a warning

**How it showed.** By reading docs/sessions.md against the promise that a fault costs time and never a right answer. A tool could take a session for gone,
or `pg_terminate_backend`'s `false` for proof of that.

**Cause.** A survey returned what had arrived in time, and nothing about the rest.

**Fix.** It says whether it left out a cell, or a node that is slow, unlinked and not forgotten, or beyond its limit on bytes. The statement then gets WARNING 01000.
That holds for `pg_stat_statements` too, and for the functions that stop a session if they did not find it and such a node may have it.

The rows themselves cannot be had: a session is known only to its node, and a node that is dead looks like one that is cut off. To wait or to fail
would take these views away during every outage, which is when they are needed, and for as long as one node of the fleet is down.

**Test.** `a_survey_that_leaves_out_a_node_says_so`.

**Cost.** These statements warn for as long as any node is down and not forgotten. A survey's reply has one more flag, which is a change of protocol.

**Attacked.** An independent review froze and then killed one of three real nodes. `pg_stat_activity`, also in a `WITH`, `pg_locks`, `pg_blocking_pids`, `pg_cancel_backend`, `pg_stat_statements` and its reset all warned, and none did while all were up. `db sessions` said so too.
`db explain` did not, and denied an abort that there had been ([since fixed](explain-left-out-a-silent-node.md)).
