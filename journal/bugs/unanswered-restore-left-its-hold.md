# A restore whose order had no answer kept its backup for ever

**How it showed.** The directory went down while a restore was being ordered, and the caller got 503 and did not ask again. The backup was never removed.

**Cause.** The order might have been committed, so the hold had to stay, and nobody looked again. The same held for a caller that hung up.

**Fix.** Each attempt draws a hold of its own. If it ends without knowing, its node waits until the call is closed, asks every directory under the name's lock, and releases the hold unless a restore has it.
A restore that ends also releases the holds of its order's other attempts.

**Test.** `a_restore_whose_order_has_no_answer_leaves_no_hold_and_loses_none`, which takes the directory away at twelve moments.

**Cost.** One more request for a restore. If that node crashes meanwhile and the order is never repeated, or a cell is away for days, the hold still stays.

**Still open.** A bucket can hang up on the write of a hold and carry it out after the restore has ended, which keeps that backup until somebody removes the file. It is among the README's known issues.
Removing the hold again later only narrows that, since nothing bounds the delay. To let holds expire, or to remove those that no directory here knows, could remove a backup that a paused or another cluster is restoring.
What would do is a second file that says that a hold was released. That changes what a vault holds, leaves a file for every restore, and can itself be written late, into a backup that has gone. It was not tried: the bug costs only room, and a mistake there would cost a backup.

**Attacked.** An independent review only read the fix, and found nothing. `tests/mended-bugs` again has an entry for a repeat that drops the first attempt's hold.
