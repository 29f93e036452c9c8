# A bound body mistook the table that it wrote

**Found by.** An independent test of the fix for stored SQL.

**How it showed.** In BEGIN ATOMIC, the whole row of the written table lacked newer columns. After ADD COLUMN or RENAME COLUMN, `pg_dump` failed, or a restored `RETURNING *` gave other columns. The same test found two older faults: a dump named a collation without its schema, and a STABLE default saw its table empty after an earlier part of the statement had rewritten it.

**Cause.** The target was shown wholly as it had been, and only its own columns were qualified when the body was restated. The rewritten rows were the running statement's own, which a STABLE function does not see.

**Fix.** The target's whole row has today's columns. Its `*` is written out, and the columns beside it are qualified. A collation gets its schema. Each part of ALTER TABLE begins a statement.

**Test.** `a_dump_has_what_stored_sql_needs_in_order_and_by_todays_names` and `tests/sql/rookery/definitions.slt`.

**Cost.** None.
