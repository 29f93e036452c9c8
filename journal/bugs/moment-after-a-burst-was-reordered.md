# The moment just after a burst lacked an earlier commit

**Found by.** An independent test of clean cuts.

**How it showed.** One leader's clock was a second ahead, and nothing else was wrong. The moment 0.1 s after a burst of commits now and then had some of them, and lacked earlier ones.

**Cause.** A later clean cut is passed over if the database was idle at the moment. One node had just archived its part of the burst, and the other's had timestamps beyond the moment, so it seemed idle.

**Fix.** Commits that were archived just before a moment keep the later clean cut in use.

**Test.** `the_moment_after_a_burst_is_in_order_though_only_one_node_has_archived_that`.

**Cost.** None.
