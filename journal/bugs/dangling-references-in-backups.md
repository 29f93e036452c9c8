# A backup kept what depended on temporary objects

**How it showed.** A restored table refused every insert that used its default. With a foreign key to a temporary table, `SELECT 1` in the restored database ended the node that led it.

**Cause.** A backup took temporary entries out of the catalog, and not what depended on them. And a temporary schema could be renamed, which made its
tables permanent while their keys still pointed at another session's.

**Fix.** `ddl/archive.rs` drops whatever refers to a missing entry, by the rules of `DROP ... CASCADE`, as the end of the session would. A backup does that, and so does a restore,
for older backups. A primary key's column cannot go without moving the rows, so a temporary enum that it needs is kept, and [dropped by the restore](temporary-enum-in-a-key.md).
Decoding a catalog forgets a foreign key without a parent, for databases that were restored already. A temporary schema cannot be renamed (42501).

**Test.** `temporary::a_backup_leaves_out_what_depends_on_temporary_objects`, and `a_restore_leaves_out_what_dangles_in_a_backup_of_format_1`, on a backup that 371472b took.

**Cost.** Each partition of a restore reads the backup's first chunk once more. Not measured. No format changes.

**Attacked.** An independent review backed up and restored two split tenants with a temporary enum in columns, indexes, a predicate, an INCLUDE list and a materialized
view, and read, wrote and dumped the copies. Nothing failed. A `regclass` default that names a temporary table comes back as a number. It also found that `DROP TABLE` was
not stopped by such a default or check; see [named-relation-could-be-dropped.md](named-relation-could-be-dropped.md).
