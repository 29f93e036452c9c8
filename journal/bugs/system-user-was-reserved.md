# A column could not be called `system_user`

**How it showed.** `CREATE TABLE account (system_user boolean)` was a syntax error, and so was the restore of such a table from PostgreSQL 15.

**Cause.** The parser is that of a later release, which reserves the word.

**Fix.** The parser is given another name of the same length, and the word is put back in the tree (`StandIn` in `syntax/src/grammar.rs`). Quoting it would have shifted the positions by which stored SQL is edited.

**Test.** The table `login` in `tests/sql/functions.slt`.

**Cost.** None.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, the name as a table, column, savepoint, prepared statement and schema in
the path, through a rename and a dump, and 24 other later keywords as columns. No difference.
