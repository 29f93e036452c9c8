# A type was changed under a new table that had it within another

**Found by.** Racing pairs of changes against PostgreSQL, after [the bugs of held entries](../revisions.md).

**How it showed.** One transaction made and filled a table with a column of a composite type. Another waited for it, and then changed a field of a type within that one, which PostgreSQL refuses. The rows could no longer be read (22P07).

**Cause.** After its wait, a change looks for new entries that rest on what it alters. It looked only at the types that they name, and not at those within.

**Fix.** An entry rests on all the types within its own.

**Test.** `held_entries::a_type_is_not_changed_under_a_new_table_that_has_it_within_another`.

**Cost.** None.
