# initcap ignored ICU, and greatest ordered some types by their text

**Found by.** The list of known differences, and `make compare`.

**How it showed.** Under an ICU collation `o'neil` became `O'Neil`. In rows, `greatest`, `least`, `min` and `max`, the types `tsvector`, `tsquery` and `hstore` were ordered by their text. Of equal `char(n)` or `citext` values under ICU, `greatest` and `least` did not give the first (seed 8100183).

**Cause.** All were shortcuts. A first fix was undone, since indexes and generated columns held the former results, and unique ones then took duplicates.

**Fix.** The results change when format 10 comes into force, on all nodes alike. A table whose stored formulas may reach one of them, also through functions, is found when the catalog is read. No query reads its computed indexes, and its first write computes those and its generated columns again.

**Test.** `tests/sql/own_orders.slt`, and `what_a_corrected_function_gave_holds_until_the_upgrade_and_is_then_computed_again`.

**Cost.** That write rewrites the table under its lock. Until then [a generated column shows the former result](differences-that-remain.md).
