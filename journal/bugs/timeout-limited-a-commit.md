# statement_timeout rolled back a COMMIT with slow deferred triggers

**Found by.** An independent test of drivers.

**How it showed.** The COMMIT got 57014, also on a retry.

**Cause.** The gateway sent the same request for a timeout as for a cancel.

**Fix.** A timeout is a request of its own, which the leader ignores once the deferred work has begun. A cancel, a hang-up and `transaction_timeout`
still stop it.

**Test.** `deferred_triggers_heed_a_cancel_but_not_the_timeout_of_a_statement`.

**Cost.** Format 9 has the request.
