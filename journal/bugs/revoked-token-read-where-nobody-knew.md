# A revoked token read at nodes that reached nobody who knew

**Found by.** Reviews of earlier fixes.

**How it showed.** It read everything at two forgotten cells that reached only each other, and at a former root beside a node that had missed its succession. Any node that was cut off showed it `/metrics` and `/v1/node`.

**Cause.** There were three rules. A change needed every cell's directory, a read needed one node of one other cell, and those two paths needed nobody.

**Fix.** There is one: an issued token opens nothing until every cell's directory has answered (HEIR-6). Nothing less will do. Any silent cell may have forgotten all the others and revoked the token, and that looks just like its being down.

Metrics are needed most while a directory is down. So a second token comes from the cluster's secret, and opens only those two paths (`rookery token --metrics`).

We weighed a lease, for which a node would go by its mirror. A revoked token would read until it ran out, or else each revocation would wait that long. And metrics would still end in a longer outage.

**Test.** `a_node_that_cannot_know_of_a_revocation_shows_an_issued_token_nothing_of_the_fleet`, `a_revoked_token_changes_nothing_in_two_cells_that_were_forgotten_together` and `a_revoked_token_changes_nothing_at_a_former_root_that_reaches_only_a_node_that_missed_its_heir`.

**Cost.** Availability: while any cell's directory is down, issued tokens get 503 in all cells, for reads and metrics too. SQL is not touched. Prometheus should be given the new token. Each read with an issued token makes one call to each cell. Not measured.
