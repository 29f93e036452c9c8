# A stale position passed for one that had just been told

**Found by.** Reading.

**How it showed.** In the simulator, old disks lost ten commits that a consumer had been sent, and ten of the same size took their place. Somebody asked for `pg_current_wal_lsn()`. The consumer then went on from its position, and lacked the new ten.

**Cause.** Any position that the leader had given as the present one counted as the consumer's own choice, also one given to a monitor, to `IDENTIFY_SYSTEM` or to another slot's start.

**Fix.** Only one counts that a transaction block of the consumer's role has asked for, as a consumer does that copies the tables (SENT-2). [That exception stays](../what-a-running-fleet-believes.md#positions-that-are-given-twice).

**Test.** `a_position_of_lost_commits_is_refused_though_a_monitor_has_just_been_told_it`.

**Cost.** `pg_current_wal_lsn()` in a block takes one more round trip. After a change of leader, skipping ahead to a position that a lone statement gave takes `pg_replication_slot_advance`.
