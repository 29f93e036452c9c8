# Statements failed that PostgreSQL runs

**Found by.** Independent tests of the planner and of functions.

**How it showed.** A comparison with the greatest timestamp failed only with an index. A subquery's key was cast before the condition that guards it.
`ALIAS FOR $0`, a polymorphic parameter's default and `row #= hstore` gave errors other than 0A000.

**Cause.** The bound that is derived for an index cast its value. A scan computed its keys before any condition. The others were missing.

**Fix.** Near the ends of time there is no bound. Conditions on outer rows alone come before a computed key. The others do what PostgreSQL does.

**Test.** `tests/sql/late_errors.slt`.

**Cost.** None.
