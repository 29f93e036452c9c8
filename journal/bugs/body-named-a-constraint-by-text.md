# A body named a constraint by its text

**Found by.** An independent test of stored definitions.

**How it showed.** After RENAME CONSTRAINT, ON CONFLICT ON CONSTRAINT in a BEGIN ATOMIC body failed, or updated another row once another key had the name.

**Cause.** The name was neither pinned nor followed.

**Fix.** Renaming an index or its constraint respells the bodies in which it is the arbiter.

**Test.** A schema of `a_dump_has_what_stored_sql_needs_in_order_and_by_todays_names`.

**Cost.** Such a rename binds the bodies that have that clause.
