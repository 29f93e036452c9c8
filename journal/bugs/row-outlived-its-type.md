# A row in a variable outlived its type, and its bits were stored as another's

**Found by.** Independent tests of procedures, and of what the documents admit.

**How it showed.** After `ALTER COLUMN TYPE`, a row within a record stored a date as a timestamp, or made a column unreadable (XX001). After a column
was dropped and another added, a row variable stored its values in the wrong columns. After only one of those, the procedure failed with 42846.

**Cause.** A field was bound by the catalog and read by its position, with no look at the value. Each nested statement also cast its row variables
to their types again, by position.

**Fix.** A row value has always had its fields' names and types, so no format changed. Reading a declared field compares both (OUTDATED-1), and so does
storing a row. One that differs is followed by name where columns were only dropped or added. Another type gives 22P07, as in PostgreSQL. A column that may have been renamed,
or that was added with a default, gives 0A000. A variable's own fields stay readable by their former names, as in PostgreSQL.

**Left.** A value has names and no ids. So a column that takes the name and the type of one that was dropped can be taken for that. An independent test showed it for `DROP price; RENAME price_new TO price`, which
is now refused, since the table has had too few columns for any other reading. It remains for a last column that is added again, and for a composite type.

**Test.** `tests/sql/outdated_rows.slt`.

**Cost.** A comparison of one name for each field that is read from a row value. It was not timed.
