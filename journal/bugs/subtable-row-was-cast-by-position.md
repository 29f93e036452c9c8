# A subtable's row was cast to its table's type by position

**Found by.** An independent test of newer SQL.

**How it showed.** With a subtable whose columns lie in another order, a function of the table's row got debit for credit, and an archive stored them so.
A trigger could not pass `NEW` to such a function.

**Cause.** The two row types were unrelated. A whole row is a plain record, which is cast by position.

**Fix.** A row of a subtable is converted to the type of any table above it by name: in casts, assignments, calls, the branches of `CASE` and `UNION`, and a function's result.

**The attack.** An independent test found the same loss for the target of a `DELETE`, and through `coalesce`, `array_agg` and functions, where the binder no longer knows whose row a record is.
So the cast itself now looks: a record with just the names of a partitioned table's columns is taken by those. PostgreSQL would take a subquery's row with those names by position.

**Test.** `tests/sql/subtable_rows.slt`.
