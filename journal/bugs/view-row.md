# A whole row in a view lacked newer columns

**How it showed.** `to_jsonb(product)` in a view left out a column that was added later, and kept the old name of one that was renamed.

**Cause.** A view sees its sources as they were when it was made, and their whole rows were built from that.

**Fix.** The whole row of a table or a view has its present columns, and so no longer keeps any from being dropped. `(row).name` and `(row).*` still select what they did.

**Test.** `tests/sql/older_views.slt`.

**Cost.** None.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, whole rows in casts, null tests, JSON and windows after ADD, DROP and
RENAME. No difference, but for the dump: see [dumped-views.md](dumped-views.md).
