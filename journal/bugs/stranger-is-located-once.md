# A partition waited for a disk that another cell had replaced

**How it showed.** The simulator's `churn`, seed 930012582. Three sound voters waited for good for the former disk of a learner in another cell.

**Cause.** A node hears of such a replacement when it asks where a stranger is. One that it had located while its machine was down was never asked about again.

**Fix.** Strangers to which there is no link are asked about at every look.

**Test.** `a_replica_stops_waiting_for_a_disk_that_is_replaced_after_it_was_located`.

**Cost.** One errand to each cell every five seconds, while such a stranger is silent.

**Attacked.** An independent review only read the fix. It found nothing.
