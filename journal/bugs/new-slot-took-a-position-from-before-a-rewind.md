# A subscriber skipped commits after a rewind

**Found by.** An independent test.

**How it showed.** Its slot was made again under the same name. It resumed at its own position, and lacked 58 of 100 later commits.

**Cause.** A rewound or restored database counts its positions from the start, and a consumer could begin anywhere up to the present.

**Fix.** In a tenant that was restored or salvaged, a consumer may not begin beyond what its slot has sent (SENT-2). That also covers `fleet restore`, which has no former state to hand a position down.

**Test.** `a_slot_that_is_made_again_after_a_rewind_refuses_a_position_from_before`.

**Cost.** In such a database, skipping ahead takes `pg_replication_slot_advance`, unless the position is from `pg_current_wal_lsn()`.
