# A cast to bpchar was stored as one to char(1)

**How it showed.** In a view, a check or a generated column, `given::pg_catalog.bpchar` cut text to one character.

**Cause.** The deparser writes that type as `char`, and its text was trusted.

**Fix.** `formula::restate` mends that, parses the text again and compares the trees. Any other difference is refused with 0A000.

**Test.** `tests/sql/older_views.slt`.

**Cost.** DDL parses each expression once more. Not measured.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, the spellings of `char`, and made each query of `tests/sql` a view on this
build and on 371472b. None that was accepted is now refused.
