# A temporary object under a key stopped backups and restores

**Found by.** An independent test of the operator's tools.

**How it showed.** While the domain of a primary key drew from a temporary sequence, a backup of the database failed on an assertion, and so did a restore of any such moment. A key that a temporary function generated came back as a table that took no INSERT.

**Cause.** A backup leaves out temporary objects and what depends on them, but copies rows under their keys. It spared only enums.

**Fix.** Any temporary object stays in the backup if dropping it would take a lasting table's key or a lasting type's attribute. The restore drops it, which writes those rows again (`spare_what_shapes_rows`).

**Test.** `a_backup_keeps_the_rows_whose_key_or_type_rests_on_a_temporary_object`.

**Cost.** None.
