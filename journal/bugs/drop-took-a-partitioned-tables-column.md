# A drop without `CASCADE` took the columns of partitioned tables

**Found by.** An independent test, and reading its cause.

**How it showed.** A table with a generated column of another formula was attached. Dropping a column that only this formula used dropped the generated column everywhere, without a word.
It was worse than that: `DROP TYPE`, `DROP DOMAIN`, and dropping the input of any generated column, took a partitioned table's column and its values in the same way.

**Cause.** A column of a subtable and that of its parent were each a *part* of the other. What is a part of anything that goes does not stand in the way, so neither ever did.

**Fix.** Only the subtable's is a part. `ATTACH` refuses another formula, as PostgreSQL 15 does.

**Test.** `tests/sql/partitioned_losses.slt`.

**Cost.** None.
