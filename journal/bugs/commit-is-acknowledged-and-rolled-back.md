# COMMIT was acknowledged, and the transaction rolled back

**Found by.** An independent test of drivers.

**How it showed.** With a deferred trigger that raised 4 KiB of notices or took an advisory lock, COMMIT answered "COMMIT" and no row was there. A
closed session, the filling of an old GIN index and the tidying of a restore each left a transaction open for ever if they took over a second.

**Cause.** A leader may answer a commit without an error and leave it to a later step. Each caller had to remember that, and most did not.

**Fix.** One function of the gateway commits, and repeats until nothing is open. A transaction can be forgotten as committed only with its result. The
backend never puts off its own steps, and ends whatever one leaves.

**Test.** `what_is_acknowledged_is_committed_however_it_was_asked_for_and_put_off`,
`a_session_that_is_slow_to_drop_its_temporary_tables_leaves_no_lock`, `an_old_gin_index_is_filled_though_a_step_of_that_has_waited_long`.

**Cost.** One more round trip for such a commit. A gateway of an earlier build has the bug until it is replaced.
