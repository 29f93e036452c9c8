# The text of a float depended on the split

**How it showed.** With `extra_float_digits = 0`, `WHERE value::text = '0.3'` found only the rows at the anchor.

**Cause.** The cast counts as immutable, as in PostgreSQL, so it was sent to other partitions, which have default settings. The
binder folded it likewise.

**Fix.** While the setting rounds, nothing that takes a float is sent. The binder no longer makes text of a constant float.

**Test.** `tests/sql/arguments.slt`, on split tenants.

**Cost.** Under that setting, conditions on floats are tested at the anchor. Not measured.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, concatenation, `format`, arrays, rows, JSON, aggregates and constants. No
difference.
