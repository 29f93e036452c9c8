# A moment lacked an earlier commit while a partition was down, or after a restart

**Found by.** An independent test of clean cuts.

**How it showed.** One leader's clock was a second ahead. A restore had one session's commit and lacked another's earlier one, in silence. It took a partition
without a leader, or a restart of the nodes before that time was archived.

**Cause.** A clean cut needs every partition, and waited for the place only in memory. A moment with no clean cut near was taken for one at which the clocks had agreed.

**Fix.** In format 11 the home puts each clean cut into its log, so it reaches the archive whenever the commits do. A leader that waits for a survey compares
the clocks of the partitions that do answer. If they differ, or did at the last survey, it logs a *doubt* about its new commits. A moment in doubt is rounded
by up to 0.6 s, or else refused with one on each side that can be had. The half second after a clean cut is restored as that cut, since a crash may have kept the next from being taken.

A doubt reaches as far as the fastest clock. At first it reached as far again as the clocks were apart, and an independent test had a slow clock spoil ten minutes after it was put right.

Two other ways were weighed:

- Archive every survey, and refuse a moment that has none. That is exact, but takes every failover's moments from clusters whose clocks agree.
- Cut just the partitions that answer. The silent one's last commits may have later timestamps than that cut, so it is not clean.

**What that left.** Moments before format 11, in a pause of the schedule, or just after a rest were [still ordered by the clocks](missing-cut-counted-as-clocks-in-step.md). Doubts have since been removed.

**Test.** `clean_cuts_outlast_a_restart_while_the_place_is_away`, `while_a_partition_is_down_a_busy_moment_is_refused_with_the_clean_cuts_on_both_sides`.

**Cost.** Format 11. While clocks differ and a split database commits, up to four small entries a second in its home's log. If a partition is down then, and the
others go on committing, those moments are refused.

**Found by the simulator in that fix.** A survey that had waited for a partition took the others' older readings for slow clocks, and a moment came out 1.5 s old (seed 9 of the second test). Each reading is now carried forward to the time of the cut.

**It also left this.** With clocks within 100 ms, a moment in the midst of a failover could be refused, though those a tenth of a second to each side could be had. So `make crash-points` failed at seed 12 of
`crash_points_by_chance_leave_every_moment_a_prefix_of_the_serial_order`. Rounding also where the leader's clock is a little ahead was tried, did not help, and was undone.
