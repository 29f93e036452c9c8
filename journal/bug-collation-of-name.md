# `lower` of a `name` changed letters beyond ASCII

**How it showed.** `lower('É'::name)` gave `é`, where PostgreSQL gives `É`.

**Cause.** An expression took a collation only from a clause or a column, and the type `name` has "C" of its own.

**Fix.** Every value of that type has it (`Collation::of_type`). An index that an earlier build filled from a `name` is [stale](bug-stale-indexes.md).

**Test.** `tests/sql/arguments.slt`, and `stale_indexes::an_index_that_lowered_a_name_otherwise_is_built_again`.

**Cost.** A table's row in the catalog is written in format 3. Such an index is not read until its table's first write. Speed was not measured.
