# A temporary type stood in for a function

**Found by.** Going through PostgreSQL's published security fixes (CVE-2019-10208).

**How it showed.** `missing('a')` was a cast to the session's temporary enum, where PostgreSQL finds no function.

**Cause.** A cast that is written as a call looked for its type as any cast does.

**Fix.** It passes over the temporary schema, as a call does.

**Test.** `tests/sql/published_fixes.slt`. `role_table.slt` has each way to change the role against each thing that asks for it.

**Cost.** None.
