# Idle tenants kept dead log on the disk

**Seen.** After a follower had been away and caught up, hundreds of MB of log stayed on the leader's disk, if it also had 2,000 idle tenants.

**Cause.** The log's engine copies long-lived entries to other files, and cleans those when 60% of their items are dead. Each idle replica has small items there that never die.

**Fix.** They are also cleaned when they have twice the bytes of the entries that are held (D9 in `storage/src/durable/log.rs`). The engine does not tell those, so they are estimated from eight entries of each group.
What is left after a cleaning corrects the estimate, so a wrong one does not cause another. The reproduction leaves 2 MiB.
