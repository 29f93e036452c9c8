# A cursor claimed rows that it had not fetched, or was refused after a write

**How it showed.** After one `FETCH` from a cursor `FOR UPDATE`, `SKIP LOCKED` found none of its rows. And after its transaction had written, a cursor got 0A000 if it took a session's lock in `WHERE`, or called `set_config`, or `setval` around a subquery.

**Cause.** A cursor's scan was not told how many rows were wanted. And it could not read past its own transaction's later writes, so it was [read to its end](portals-and-later-writes.md) before the first.

**Fix.** A cursor that locks rows reads no further than its fetch, and under a sort takes a lock that claims none. Nor does a subquery claim up to its `LIMIT` if its reader may stop short.
A cursor that locks rows or calls a volatile function is no longer read ahead. Each later write leaves it a before-image of the row or entry, which it lays over what it reads (`sql/src/execute/snapshot.rs`). An update's image has only the columns
that it set, since others may change the rest. DDL needs none, as it writes only new indexes.

Images were in memory, and rows that were read ahead can spill. So such a cursor was still read ahead once it had 16 MiB of images, even in the middle of a `COPY`, and before a write to one of its tables that was expected to reach 100,000 rows.
Images [now spill](cursor-read-ahead-of-a-bulk-write.md), and that file says what is still open.

**Test.** `a_cursor_claims_only_the_rows_that_it_has_fetched`, `a_cursor_has_its_effects_as_it_is_fetched_after_a_write`, `a_cursor_that_reads_on_after_a_write_shows_the_rows_as_they_were`.

**Cost.** On a split database such a cursor has no filter or grouping done at other partitions, and one that locks takes round trips for each fetch. If one statement that was not expected to leaves over 128 MiB of images, it succeeds and the cursor gets 54000.
Two cursors that lock one table in opposite orders can now deadlock, as in PostgreSQL. So can one that has sorted its rows, with a worker that has since taken one and writes what the sort read. Speed was not measured.

**Attacked.** An independent review compared some 2,000 random cursors with their queries, whole and split: eleven shapes of query and five ways of locking, read on past updates of keys and of indexed or large columns, upserts, `MERGE`,
cascades, `COPY`, `TRUNCATE`, DDL and `ROLLBACK TO`. None showed a wrong row. Loans were only read. It found that a cursor which was read ahead [could give rows unclaimed](read-ahead-claims-were-undone.md).

It also tried to close what was open. A `COPY` of any size had the cursor read ahead; it now leaves images like any write, and looks at their size after every 16 KiB
(`a_cursor_outlasts_a_small_copy_and_sees_nothing_of_a_large_one`). To show the rows as they were takes something for each row that was written, so no fix in memory alone is bounded. The rest needed images that spill and can still be
read by key, or a write buffer that keeps each statement's writes apart. The first has [since been built](cursor-read-ahead-of-a-bulk-write.md).
