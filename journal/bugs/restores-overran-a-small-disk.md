# Many restores at once overran a small disk

**How it showed.** With twelve restores at once on disks of 100 MB, a log grew from 25 to 46 MB, a disk was down to 1 MB, and the neighbour got 53100 for seconds. `disk.restores` in the siege failed.

**Cause.** Four, besides [the first](restores-used-up-the-reserve.md).
- The log's engine copies the entries of old files before it gives those up. It was asked to just after a flush, when all of them were about to be dropped, and no room was set aside for the copy.
- Every leader admitted as much as the whole room, and again before the reports showed it. Restores are led by all nodes, and loaded 20 MB in three tenths of a second, so they took 10 MB and more of the reserve.
- In the siege's mixes, a large transaction of a small database was staged half a megabyte at a time. Its first parts counted as a small partition's writes, so each retry logged a megabyte in the reserve.
- The store's flush, which lets the log be truncated, was put off for ten seconds and more, whatever the room.

**Fix.** The log is not reclaimed while most of it was appended since entries were last dropped (D7 in `storage/src/durable/log.rs`). What a long log may still have to copy, as when it is kept for a follower,
is taken from the room above the reserve. And the restores of all nodes together take about a quarter of that room at a time (DISK-6 in `transaction/src/writing/disks.rs`).
Staged writes are never small, as docs/shares.md already said. And a flush is due once the log has taken a quarter of the room that the last one left, or 2 MiB.

**Test.** `entries_that_await_their_truncation_are_not_copied`, `what_the_log_may_copy_is_taken_from_the_room_above_the_reserve_alone`, `the_restores_of_all_nodes_leave_the_reserve_though_the_room_is_reported_late`,
`a_large_transaction_of_a_small_database_logs_nothing_in_the_reserve`, `the_log_takes_little_of_a_disk_that_is_short_of_room`, and `make siege-of-disks`.

**Cost.** On a disk that is nearly full, a burst of writes gets 53100 somewhat sooner, until the log has been truncated, restores slow down, and the store is flushed more often. At the reserve, a busy node refuses a small database's transaction of over half a megabyte. Not measured. None in formats.

**Attacked.** An independent review twice began sixteen restores of 5 MB at once, on real disks of 100, 140 and 200 MB. The least that the smallest had free was 17 MB, no node stopped, and none of a neighbour's 1,013 writes failed.
Not one restore was served, though: they share the room until it is gone, so in the longer run they failed for want of it, where some would have fitted one after another. docs/shares.md allows that. Large transactions and the log's copies were only read.
