# Collations and domains were dropped, and volatile functions ran early

**How it showed.** Text in a view's row type, or in a `record` that came from a subquery or a function, sorted by the database's collation. `COLLATE "C"` did not reach into a function.
A `%TYPE` or `%ROWTYPE` variable, a returned row and a driver's parameter took values that their domain forbids. A function's cursor called `nextval` for every row at `OPEN`,
and a cursor `FOR UPDATE` gave rows that its transaction had since changed.

**Cause.** Neither a collation nor a domain is a part of a value or of its type ([why](../collations.md)), so each place that describes a value must pass them on. A view's stored columns have neither.

**Fix.** A row type's fields have both. A view's are found by binding it, once for each catalog, which needs no new format. Where a record's collations cannot be told, they are unknown, and so an error to use.
Checking every assignment would have been wrong too: PostgreSQL does not check what already has the domain's type, such as the NULL of an outer join.
A function's volatile cursor reads through before-images, as a client's does, and `FOR` fetches 10 rows and then 50 at a time, since PostgreSQL's calls show that.

**Refused (0A000).** A cursor with `SCROLL` or `WITH HOLD` whose functions may write, in a block; uneven arguments beside a volatile function in `ROWS FROM`; a domain by `%TYPE` in a signature;
and a new index that passes `"C"` text to a function. Stored indexes hold what such a call gave without the collation, and nothing in the format could tell a new one from them.

**Test.** `tests/sql/carried_traits.slt`, `volatile_cursors.slt` and `rookery/refused_differences.slt`.

**Left.** A cursor compares a row with its before-image, so it misses an update that changes nothing. An index on a function whose own body puts `"C"` text in a row or a record needs `REINDEX`.
