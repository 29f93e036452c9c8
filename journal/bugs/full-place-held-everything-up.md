# A full place held up restores, pruning and the move to another place

**Found by.** An independent test of backups.

**How it showed.** Backups waited 15 minutes for a bucket that was full. Restores waited behind them, a shorter schedule freed nothing, and a new place got no backup meanwhile.

**Cause.** A waiting backup never looked at the policy again, and held a slot that restores needed. Old backups were removed only after a new one had succeeded.

**Fix.** It gives up when the place or the retention changes. Restores have slots of their own, and pruning follows a failure too.

**Test.** `a_backup_that_waits_for_a_full_place_gives_way_to_one_at_the_next`. The slots and the pruning have no test in the project.

**Cost.** A node may work on four backups and four restores at once.
