# An import changed the wrong row, doubled backslashes and forgot the locale

**Found by.** An independent test of the operator's tools.

**How it showed.** Changes went to another row if a key had a generated column, or a table without a key held `(,)` or trailing blanks. A TRUNCATE
under a deferrable constraint stopped it for good. Text was ordered by its bytes, and literals had their backslashes doubled.

**Cause.** What was left of a key was taken for a key, and a comparison as text for equality. Nothing read the locale, or the preamble of the dump.

**Fix.** Such a table counts as having no key, and there the row is picked whose text is exactly the old row's. DELETE stands in for that TRUNCATE.
The locale is set before the schema is tried. `pg_dump` runs with `standard_conforming_strings` on.

**Test.** `each_change_reaches_the_row_that_it_was_made_to`, `the_new_database_has_the_locale_of_its_source`.

**Cost.** A table with a generated column in its key is read whole for each update.
