# Values were ordered and shown otherwise than in PostgreSQL

**Found by.** The list of known differences, and `make compare` without its excuse for 42P22.

**How it showed.** `tsvector`, `tsquery` and `hstore` sorted by their text. A row's text had numbers for `regclass`, and `hstore` of a NULL row no keys. Conflicting collations failed though nothing was compared. `variance` rounded the squares of extreme values.

**Cause.** Each was a shortcut that had only been written down.

**Fix.** Sorting uses keys that follow PostgreSQL's layout, so no stored key changes. A comparison without a collation fails when it is made. The squares are exact. Within an index, the text of a row keeps its former meaning, which stored entries have.

**Test.** `tests/sql/own_orders.slt`, `corner_values.slt` and `declared_types.slt`.

**Cost.** No index serves `ORDER BY` on those three types.
