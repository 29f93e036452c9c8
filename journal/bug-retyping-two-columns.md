# Two columns of one constraint could not be retyped together

**How it showed.** `ALTER id TYPE text, ALTER parent TYPE text` failed with 42804 on a table whose `parent` refers to `id`.

**Cause.** Each command was saved and checked before the next began.

**Fix.** All the columns change at once, in one pass over the rows, and the constraints are checked after that.

**Test.** `tests/sql/retyping.slt`.

**Cost.** None.
