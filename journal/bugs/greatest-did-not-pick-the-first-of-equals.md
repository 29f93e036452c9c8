# `greatest` and `least` did not pick the first of equal texts

**Found by.** `make compare`, seed 8100183.

**How it showed.** Under an ICU collation, of `char(n)` or `citext` values that are equal but spelt otherwise, they did not give the first.

**Cause.** Each value is compared as its sort key followed by its text, so the spelling decided.

**Fix.** In statements and views, an operand's place decides. Indexes, generated columns, checks, defaults and the statements of functions pick as before, since stored values hang on them: see [what remains](differences-that-remain.md).

**Test.** `tests/sql/own_orders.slt`, and that seed.

**Cost.** An index on such a call no longer serves a query, and the call is not sent to other partitions.
