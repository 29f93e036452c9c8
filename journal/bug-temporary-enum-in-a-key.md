# A temporary enum in a primary key survived a backup

**How it showed.** A permanent table had a primary key of a temporary enum. After a restore the enum was a permanent type and the column was still there, though the end of the session drops both.

**Cause.** A backup copies rows under their keys, so it cannot drop a column of the key, and a restore ran no SQL.

**Fix.** The backup keeps such an enum in a temporary schema, `pg_temp_restored_OID`. Before anyone is let in, the restore runs `DISCARD TEMP` for each such schema at the home (`backend/src/leftovers.rs`),
which rewrites the table as the end of a session does. No session's schema has such a name, so an order that comes late or twice finds nothing.
A backup of formats 1 to 3 still brings the enum back as `pg_temp_type_OID`: it cannot be told from a type that a user has come to rely on, and to drop that would lose a column.

**Test.** `temporary::a_backup_leaves_out_what_depends_on_temporary_objects`, whole and split. It used to expect the column. The known issue's script failed before the fix and passed after it.

**Cost.** Every restore reads its catalog once more. One with such a table rewrites it, and fails with the reason if the disks have no room for that. One more message, in format 4. Not measured.
