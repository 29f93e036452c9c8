# A moment with no clean cut was ordered by the clocks

**Found by.** Independent tests of clean cuts, and `make crash-points`.

**How it showed.** While leaders' clocks differed, a split database's moment held one session's commit and lacked another's earlier one, in silence. It took a crash just after a rest,
a pause of the schedule, an older format, or a clock that jumped while its leader was cut off.

**Cause.** Cuts were taken only once the clocks were seen to differ. So a moment with neither a cut nor a doubt counted as one at which they had agreed.

**Fix.** A split database takes [clean cuts](../clean-cuts.md) whenever it commits, and is restored to nothing else.

**Test.** `the_first_commits_after_a_rest_are_in_order_though_all_leaders_crash`, `while_a_partition_is_down_a_busy_moment_is_refused_with_the_clean_cuts_on_both_sides`,
`crash_points_by_chance_leave_every_moment_a_prefix_of_the_serial_order`.

**Cost.** Two cuts a second while it commits. The busy moments of a failover, and those of older archives, need `--by-clocks`.
