# A temporary enum in a primary key survived a backup

**How it showed.** A permanent table had a primary key of a temporary enum. After a restore the enum was a permanent type and the column was still there, though the end of the session drops both.

**Cause.** A backup copies rows under their keys, so it cannot drop a column of the key, and a restore ran no SQL.

**Fix.** The backup keeps such an enum in a temporary schema, `pg_temp_restored_OID`. Before anyone is let in, the restore runs `DISCARD TEMP` for each such schema at the home (`backend/src/leftovers.rs`),
which rewrites the table as the end of a session does. No session's schema has such a name, so an order that comes late or twice finds nothing.
A backup of formats 1 to 3 still brings the enum back as `pg_temp_type_OID`: it cannot be told from a type that a user has come to rely on, and to drop that would lose a column.

**Test.** `temporary::a_backup_leaves_out_what_depends_on_temporary_objects`, whole and split. It used to expect the column. The known issue's script failed before the fix and passed after it.

**Cost.** Every restore reads its catalog once more. One with such a table rewrites it, and may then be up to twice its size. One more message, in format 4. Not measured.

**Attacked.** An independent review compared dumps of the restored copy, of a restore of that copy's backup, and of the original after `DISCARD TEMP`, whole and split. The enums were in foreign keys, views,
generated keys, `INCLUDE` lists and arrays, and of three sessions at once. All were alike. Full databases and a table of 700 MB on a node of 640 MiB were restored too, and full ones while their leader was killed or paused, or all nodes killed.

It found that the fix had made some backups impossible to restore. The rewrite fails if the table has an invalid index that cannot be built, if an index entry passes 8 KiB with the new row key, or if a full database more than doubles,
and the restore failed with it, every time. Now the type stays in its schema, with a warning in the log, and the database is served: `a_backup_restores_though_a_temporary_type_cannot_be_dropped`.
The end of the session fails in the same way in the original, which is a [known issue](../../tests/known-issues/sessions/temporary_enum_stays_if_its_table_cannot_be_rewritten.py).
A later review restored a split database with such an index on real processes. The type stayed, in all the tables that used it, through `DISCARD TEMP`, a restart of all nodes and a second backup and restore.
It is still temporary there: once the index was dropped, the restore of the next backup left those columns out, with what had been written to them since. That [has been fixed](enum-that-a-restore-kept-was-lost-by-the-next.md).
