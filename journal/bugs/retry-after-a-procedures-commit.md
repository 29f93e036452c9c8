# 40001, and a lost portal, after a procedure's commits

**Found by.** An independent test.

**How it showed.** A `CALL` whose Sync came later ended in 40001 though some of it had committed. In a pipeline, the statement after such a `CALL` got 34000, and the call's last writes were rolled back.

**Cause.** Only errors within the call became 40003, and its last transaction can outlast it. Its COMMIT also dropped the portal that the next statement had bound while the call was queued.

**Fix.** That some of a procedure has committed is a state of the block, and every error passes it on the way to the client. A later statement's portal is set aside meanwhile.

**Test.** `no_error_invites_a_retry_once_a_procedure_has_committed`, `a_pipeline_goes_on_after_a_procedure_has_ended_its_transaction`.

**Cost.** None.
