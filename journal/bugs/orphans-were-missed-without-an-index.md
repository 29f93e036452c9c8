# Old orphans were missed in a table without an index

**Found by.** Review of the fix for old orphans. The script of the cascade, with its index left out, made 47 on 021c5893.

**How it showed.** The foreign key still passed for valid. So it did if the table's indexes had been built again before they were verified.

**Cause.** The check rode on the verification of a table's last index.

**Fix.** It is a job of its own (`ddl/orphans.rs`), and each table records that it has had it.
A key from `timestamp` or `date` to `timestamptz` is left out. An independent test found sound ones called invalid, since their rows were written in another zone.

**Test.** `a_foreign_key_that_format_7_broke_is_no_longer_called_valid`, on `tests/backups/unindexed-orphans`.

**Cost.** Format 10 has the mark. A table that format 9 had checked is checked once more.
