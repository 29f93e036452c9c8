# A write waited for ever for keys that an idle writer had only searched

**How it showed.** A transaction ran a `DELETE` that matched nothing, and idled. An insert into that table then waited without limit, so [a full pool](idle-writer-hangs-a-full-pool.md) could still hang.
So did a write behind a `DELETE`, `UPDATE` or `FOR UPDATE` of a key or a range without rows, by any index, and a `DELETE` whose search met a row that the other had inserted. PostgreSQL has none of these waits.

**Cause.** Such statements lock what they search for writing, and only read locks counted among those whose waits are refused after 20 s.

**Fix.** A wait for an idle holder is also refused if its lock was taken in passing, or if the keys that both want have no committed row, unless both insert the same one. To tell those apart,
a key that is written under the lock of a search gets a lock of its own, up to 1,024 locks in all. That keeps out nobody new, and no holder loses a lock (IDLE-1), so no answer changes.
In doubt the wait goes on: behind a transaction with more locks than that, and where [a search meets a changed row](../waits-that-remain.md) that it may pick. On a split tenant any search may pick one at another partition.
To refuse those too would fail statements that wait on PostgreSQL as well, and end well today.

**Test.** `a_write_does_not_wait_for_ever_for_keys_that_an_idle_writer_has_only_searched`, `a_search_of_a_whole_tenant_does_not_wait_for_ever_where_it_could_pick_no_row`. `a_write_waits_for_a_row_that_an_idle_writer_has_written_where_it_searched` holds the waits that must go on.

**Cost.** These waits used to end well if the holder came back, and now end in 40001 after 20 s. So does a statement with several keys or ranges that meets such a key first, though PostgreSQL would wait at a later one. After a search, a transaction takes the leader's mutex once more for each of its first thousand writes. Speed was not measured. Nothing stored or sent has changed.

**Attacked.** An independent review took the 237 pairs of 33 holders and 23 statements in which PostgreSQL 15 waits, with lists of keys, unique and deferrable constraints, foreign keys, row locks, savepoints and DDL, and ran them behind a holder that idled for 32 s in whole databases.
25 were refused, 10 of them also before this fix. One was a new bug: the check of a deferrable unique constraint is a scan, and was taken for a search that passes over an inserted row. A scan that sees everything now waits on, as a lookup does:
`an_insert_waits_for_an_idle_writer_of_the_same_value_under_a_deferrable_constraint`. The other 14 are the cost above, a searched key that comes first, and are now [a known issue](../waits-that-remain.md).
With that mended, 24 were refused in whole databases and 25 in split ones. Some 4,800 transfers, counts and reads, with searches and rollbacks to savepoints before and after listed writes, kept their invariants whole and split.
A second review tried deferrable constraints on two columns, behind a writer that idled for 26 s after an insert or a delete, whole and split. Inserts and an update waited for it, and then got 23505 or committed, as its outcome required.
