# `lower` of a `name` changed letters beyond ASCII

**How it showed.** `lower('É'::name)` gave `é`, where PostgreSQL gives `É`.

**Cause.** An expression took a collation only from a clause or a column, and the type `name` has "C" of its own.

**Fix.** Every value of that type has it (`Collation::of_type`). An index that an earlier build filled from a `name` is [stale](stale-indexes.md).

**Test.** `tests/sql/arguments.slt`, and `stale_indexes::an_index_that_lowered_a_name_otherwise_is_built_again`.

**Cost.** A table's row in the catalog is written in format 3. Such an index is not read until its table's first write. Speed was not measured.

**Attacked.** An independent review ran twenty queries against PostgreSQL 15 with `LC_CTYPE` C.UTF-8, since under the C locale no collation differs from another. It also upgraded and restored ten indexes that use `name`, from 371472b and from a753656. It found two wrong answers, and both are mended:

- The fix gave "C" to a cast from text too, so `lower(word::name)` had become wrong, as had a `name` column with `COLLATE "default"`. A type's own collation now counts only where no operand is text (`Collation::of_result`).
  Three expectations of `arguments.slt` held only under the C locale, and are corrected in `tests/sql/rookery/casing.slt`. Such a column is now stored with the collation `default`; one that an earlier build made has "C".
  `pg_attribute` still says "C" for it, so a dump loses that.
- An index of a753656 that spelled its cast `pg_catalog.name` or `_name` was not found stale, and queries missed rows (`stale_indexes::a_cast_to_name_makes_an_index_stale_however_it_is_spelled`).
