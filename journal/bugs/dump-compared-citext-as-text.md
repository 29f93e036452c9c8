# A dump compared citext as text, and called a later function

**Found by.** Independent tests of dumps.

**How it showed.** Restored to PostgreSQL, `IS DISTINCT FROM`, `NULLIF`, `CASE x WHEN` and a row against a subquery minded case. A cast written `mood('a')` became a call of a later function `mood`.

**Cause.** A dump is restored with an empty search path, and those forms have no place for an operator's schema.

**Fix.** Their operands are written in arrays, which compare by the type's own order on any path. The binder takes them out again, or a restored index would be no arbiter for `ON CONFLICT`. The cast is written with `CAST`.

**Test.** Two schemas of `a_dump_has_what_stored_sql_needs_in_order_and_by_todays_names`.

**Cost.** A `CASE` that compares its subject both as `citext` and as `text` is dumped as separate comparisons.
