# A restore whose order had no answer kept its backup for ever

**How it showed.** The directory went down while a restore was being ordered, and the caller got 503 and did not ask again. The backup was never removed.

**Cause.** The order might have been committed, so the hold had to stay, and nobody looked again. The same held for a caller that hung up.

**Fix.** Each attempt draws a hold of its own. If it ends without knowing, its node waits until the call is closed, asks every directory under the name's lock, and releases the hold unless a restore has it.
A restore that ends also releases the holds of its order's other attempts.

**Test.** `a_restore_whose_order_has_no_answer_leaves_no_hold_and_loses_none`, which takes the directory away at twelve moments.

**Cost.** One more request for a restore. If that node crashes meanwhile and the order is never repeated, or a cell is away for days, the hold still stays.

**Attacked.** An independent review only read the fix, and found nothing. `tests/mended-bugs` again has an entry for a repeat that drops the first attempt's hold.
