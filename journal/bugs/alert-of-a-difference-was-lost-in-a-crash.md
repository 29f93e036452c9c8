# The alert that replicas differ was lost in a crash

**How it showed.** `a_replica_that_differs_is_named_until_it_is_replaced` failed under 5 seeds of 150.

**Cause.** A node read the record of differences from its store. After a crash that can be behind the log, and an idle replica is not woken to apply it. The node then took the replica off its list of suspects.

**Fix.** It reads the record as the log will leave it.

**Test.** `the_alert_of_a_difference_outlasts_a_crash`.
