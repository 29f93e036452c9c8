# ON COMMIT ran as the client's own statements

**Found by.** Independent tests of drivers and of roles.

**How it showed.** `ON COMMIT DELETE ROWS` fired DELETE triggers, which erased lasting rows, and left the rows that a policy hid. After `SET ROLE`, it and `ON COMMIT DROP` failed the commit with 42501.

**Cause.** They were run as the SQL statements DELETE and DROP TABLE.

**Fix.** Rows and index entries are deleted directly, and a table is dropped by the editor (`ddl/temporary.rs`).

**Test.** `tests/sql/on_commit.slt`.

**Cost.** None.
