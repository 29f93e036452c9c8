# Indexes that an earlier release had left wrong went on giving wrong rows

**Found by.** Review of the fixes for doubled keys and for entries that were left behind.

**How it showed.** Those fixes stop new damage. What was stored before them stayed: entries of rows that are gone, rows without entries, and two rows
with one key.

**Cause.** Nothing ever compared an index with its table.

**Fix.** From format 8 on, the catalog says which indexes were built or verified in it. Any other is compared with its table in the background, once a
statement uses that table, and becomes stale if it differs. Meanwhile a query holds each entry of a plain index against its row, and does not read an
index with an expression. [Some unique ones](upgrade-stopped-writes.md), and a deferrable exclusion constraint, are built again if a write comes first.

Calling every old index stale would have been simpler, but would have made every query of every database read whole tables, and its first write
rebuild them under a lock.

**Test.** `stale_indexes::what_format_7_left_wrong_is_never_shown`, on a backup that the released build took.

**Cost.** Each old index is read once, 512 entries every 20 ms at most, and from its start again after a change of leader. Until then it has no
index-only scans, and an index with an expression is not used. A key that is doubled is reported only once the comparison reaches it. A table's row in
the catalog is now of format 8.

**Attacked.** An independent test found four faults, all mended: a foreign key still searched an index that was in doubt; an index that could not be
built again kept its rows from being deleted, and failed writes that only read its table; and a database that was three quarters full was never verified.
