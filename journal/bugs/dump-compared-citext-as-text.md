# A dump compared `citext` as `text`

**How it showed.** A view with `WHERE mail = 'ann'` lost its row `Ann` once its dump was restored to PostgreSQL. Views with operators of `hstore` or `pg_trgm` failed to restore.

**Cause.** A dump is restored with an empty search path. Views, and the rarer forms in checks, indexes and trigger conditions, were shown as written, with bare operators.

**Fix.** The binder reports the nodes that apply an extension's operator, and each is written with `OPERATOR(schema.=)` if the search path lacks that schema.
Replacing the symbol alone would not do, since `OPERATOR()` has a precedence of its own. IN, BETWEEN and comparisons of rows are written as what they stand for.

**Test.** `the_operators_of_extensions_mean_the_same_after_a_restore`.

**Left.** The forms with no place for a schema are [a known issue](../../docs/known-issues.md#rare).
