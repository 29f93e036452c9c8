# The gateway sent `setval` again, and a sequence gave the same values twice

**How it showed.** `SELECT setval('s', 1000), pg_sleep(3)` lost its leader, and succeeded at the next. Another client drew 1001 both before
and after. A lost deadlock did the same.

**Cause.** Any first step whose transaction had not committed counted as safe to send again, but no rollback undoes `setval`.

**Fix.** A leader does what no rollback undoes (`setval`, `pg_cancel_backend`, `pg_terminate_backend`) only in a step that the gateway has
promised not to send again if its reply is lost, and its replies then say that it must not be. The gateway promises if it sees one of the
names. If a view or a default hides the call, the leader refuses before making it, and the gateway sends the step again with the promise.

**Test.** `setval_is_not_sent_again_after_a_failover_even_if_a_view_hides_it`.

**Cost.** Such a statement now shows its client a 40001 or 40P01 that used to be retried, and is not redirected to a better anchor. A hidden
call costs a round trip. `Step` has a new field.

**Attacked.** An independent review read each path on which a step is sent again (a retry, another anchor, a prelude, the rest of a
pipeline, a portal that is opened), and found none that repeats the call. It ran no further failover.
