# `REFRESH` stored garbage after an upgrade

**Found by.** An independent test of the upgrade.

**How it showed.** A materialized view of 021c5893 that left out a polymorphic default showed 3046402 for 119.00.

**Cause.** [The fix of such defaults](polymorphic-default-was-rounded.md) changed the query's type. Its values were stored in the old column, and read as integers.

**Fix.** A table is never filled from a query of other types. The refresh gets 42804, which says to create the view again. A cast would have rounded in silence.
`CREATE OR REPLACE FUNCTION` could do the same by changing such a default's type. That now gets 42P13, as in PostgreSQL (`tests/sql/corner_values.slt`).

**Test.** `a_materialized_view_whose_query_has_changed_its_types_is_not_refreshed`.

**Cost.** Such a view must be created again.
