# Snapshots of many busy databases never finished, and a long one began again and again

**How it showed.** A node came back on an old disk, and needed snapshots of 300 databases that each took a write a second. It installed one in 90 s. By reading, a snapshot also began again if more than the
partition's size, or 4 GiB, was logged while it was copied.

**Cause.** Snapshots take turns, chunk by chunk, and a leader withdrew an offer that had not been used for 5 s. Its next had another index. A replica whose turn came then asked for a snapshot that was gone,
got no answer, and kept its place for 5 s, which kept every turn too long. And the log was kept for a follower that was being filled no further than for one that merely lagged.

**Fix.** A follower that waits for its turn or its disk says so every second, and the leader keeps its offer. A request for a snapshot that is gone is refused at once, and a later offer takes the place of
an earlier. The log is kept for a follower from its first chunk until it has caught up: up to 4 GiB and 16 times the partition's size, and never more than the disk has to spare.

**Test.** `snapshots_of_busy_partitions_that_wait_long_for_their_turns_are_each_taken_once`, `a_snapshot_that_has_been_withdrawn_gives_up_its_place_at_once` and
`the_log_after_a_snapshot_is_kept_while_that_is_copied_if_the_disk_has_room`.

**Cost.** Two new messages. A leader holds its view, and more log, for as long as a slow follower takes. A follower that is slower than the writes can never catch up, and still begins again. Not measured.

**Attacked.** An independent review reran the script, which installed 301 snapshots for 300 databases, and looked at a follower that is stuck. Its log is let go when the disk runs short, but it kept its offer for ever, and with that
a view of the whole store, so that deleted rows stayed on the disk of the leader. An offer is now withdrawn once the log after it is gone (`a_follower_that_is_stuck_loses_its_snapshot_once_the_log_after_that_is_gone`).
