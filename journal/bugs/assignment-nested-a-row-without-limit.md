# An assignment nested a row without limit, and ended nodes

**Found by.** An independent test of limits.

**How it showed.** `r.a := r` in a loop overflowed the leader's stack. Forty levels of declared types made a text of terabytes.

**Cause.** Assigning to a field made the row directly, and not by the constructor that has the limits. Dropping such a row recurses, and each level of its text doubles the quotes with no checkpoint.

**Fix.** The assignment uses that constructor. Quoting is a checkpoint too, so a deep row that was stored earlier costs only its statement.

**Test.** `assignments_nest_a_row_no_deeper_than_expressions_do`.

**Cost.** An assignment to a field measures the row.
