# A cursor was read ahead of a bulk write

**How it showed.** `DECLARE ... FOR UPDATE`, one `FETCH`, and a `COPY` of 200,000 rows into the same table. `SKIP LOCKED` then gave none of the 19 rows that had not been fetched. A cursor that took a session's lock in `WHERE` got 0A000.

**Cause.** A cursor reads past its transaction's later writes by their [before-images](cursor-read-ahead.md), which could not spill. So it was read to its end once it had 16 MiB of them, or before a write of 100,000 rows.
With that fixed `SKIP LOCKED` still gave no row, for a second reason. The span that replaced the locks of the `COPY` also replaced that on the fetched row, and so claimed all the rows between.

**Fix.** Each 16 MiB of images go to temporary files, as a sorted run for each index (`sql/src/execute/snapshot.rs`). A read lays the images of a row over it from the latest back. A scan stays within one block of each run at a time,
so it holds little however many rows were deleted. Images leave memory only once all are on disk, and no write fails because they found no room.
And a span leaves out its owner's first 512 locks on keys, or 128 on ranges (`transaction/src/locks/mod.rs`). That serves a worker that picks some jobs and then loads others beyond them. A span [still claims](span-outlasted-a-rollback.md)
the rows between the locks that it does replace, so also those that a load of scattered keys falls among.

A cursor is still read ahead in three cases, which were [narrowed later](skip-locked-skipped-unclaimed-rows.md). Two are that its images would pass 1 GiB, and that they have found no room: the other choice there is to fail a cursor, or
take the room of a sort, that works today. The third is DDL, if it reads the catalog. Those rows are not read from an index, but made by functions from the transaction's present catalog, some of which also lock it. Running them on a former
catalog was looked at and not built, since that catalog would have to be put back on every path by which a fetch can fail or be cancelled.

**Test.** On real processes, `a_cursor_is_not_read_ahead_of_a_bulk_write`, `a_cursor_shows_the_rows_as_they_were_though_its_images_are_on_disk` and `a_cursor_outlasts_a_small_copy_and_sees_nothing_of_a_large_one`. For the span, `a_span_leaves_out_the_first_locks_and_what_lies_between`.

**Cost.** A bulk write beside such a cursor also writes its images to disk, where they count among the tenant's temporary files. The cursor then passes over the new rows, one at a time if it locks rows and is fetched so. A read by key may
read a block of each run. If there is no room for them, a statement that leaves over 128 MiB of images makes the cursor fail with 54000, now even if it was expected to be large. A transaction with a span holds up to 512 more locks for each index. No format or protocol changed. Speed was not measured.

**Attacked.** An independent review compared 28 random transactions with PostgreSQL 15, whole and split. They had several cursors open, in both directions, through a secondary index, joins and subqueries, across bulk writes of wide and of narrow rows,
changes of keys and rollbacks to savepoints. It also ended 130 bulk writes by a timeout at random moments, and filled the tenant's temporary files. No cursor gave a wrong row.
With the files full, a cursor was read ahead in the middle of a `COPY` whose rows still lacked their parent, and gave the right rows. No test reaches that any more, since it now takes 1 GiB of images or no room.
