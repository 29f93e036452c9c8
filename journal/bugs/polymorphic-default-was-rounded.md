# A polymorphic default was rounded

**Found by.** An independent test of functions.

**How it showed.** With `rate anycompatible DEFAULT 1.19`, `gross(100)` was 100. Beside it: `#=` ignored an interval's unit, a negative subscript made no missing `jsonb` array, `SEQUENCE NAME` ignored its schema, and a login failed every statement if its role's `SET role` had been revoked.

**Cause.** A default's type counted only if no argument told, and was otherwise cast.

**Fix.** Omitted defaults count like arguments. A stored index keeps the type that filled it, and so serves no query; a new one gets 0A000.

**Test.** `tests/sql/corner_values.slt`, and `indexes_and_views_of_format_8_are_right_under_corrected_zones_and_defaults`.

**Cost.** An earlier view whose `anyelement` default has another type than its arguments still runs, and [is dumped with that argument](old-view-stopped-a-dump.md).
