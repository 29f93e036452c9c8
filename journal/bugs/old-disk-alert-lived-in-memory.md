# The alert about an old disk did not outlast a crash

**Found by.** Review of the alert.

**How it showed.** Two nodes went on from snapshots, and crashed before the only node that knew better was back. No alert came. One that had come was gone after a crash.

**Cause.** The note of where the disk had begun was in memory. And a peer kept only the latest mark of a node's earlier runs, so a later run hid the one that showed the loss.

**Fix.** From format 9, a node writes its unproved starts to its disk before it is `up`, and the alert too. A peer tells it the last mark of each of up to 16 earlier runs (`multiraft/src/recovery/unproved.rs`).
Only a graceful stop clears the alert. A peer that hears of later runs from a third node, and restarts before it meets this one, still loses what it knew.

**Test.** `the_alert_about_an_old_disk_outlasts_crashes_before_and_after_the_bystander_is_back`.

**Cost.** One flush of the store after a start without proof.
