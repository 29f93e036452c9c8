# Two columns of one constraint could not be retyped together

**How it showed.** `ALTER id TYPE text, ALTER parent TYPE text` failed with 42804 on a table whose `parent` refers to `id`.

**Cause.** Each command was saved and checked before the next began.

**Fix.** All the columns change at once, in one pass over the rows, and the constraints are checked after that.

**Test.** `tests/sql/retyping.slt`.

**Cost.** None.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, a key whose two columns swap their values, under a foreign key and a
unique expression, and retyping beside ADD, DROP and SET in one statement. No wrong answer. The changed line of `refusals.slt` is as strict: the old statement now works
as in PostgreSQL, and the new one meets the refusal that is left.
