# The binder took unlike values for one, or refused sound ones

**Found by.** An independent test of the planner.

**How it showed.** Two windows that differed only in a collation got one order. Keys of grouping sets that differed only in a type or a collation were one key. An inner join's USING showed the side that needed a cast. `width_bucket` ignored an ICU collation, and a boolean became the citext `t`. A literal within `ROW(...)` in a default followed the session's DateStyle, and missed a renamed label.

A range of dates that was sound for the session got 22000. A cast of a row did not cut its text, and was never immutable. A class for text was refused for citext.

**Cause.** Equality of expressions leaves out types and collations. A literal was first read under default settings. A row's values were converted only when it was computed.

**Fix.** Windows and grouping sets compare those traits too. A range that fails under default settings is left to the session's. The values of `ROW(...)` are converted as it is bound (`convert_fields`). The rest follow PostgreSQL's rules.

**Test.** `tests/sql/converted_values.slt`.

**Cost.** A unique index of citext in a class of text gives 0A000, since PostgreSQL would tell cases apart there.
