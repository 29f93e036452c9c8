# To drop a table gave it back to a reader that had lost it

**Found by.** An independent test of roles.

**How it showed.** A transaction that had only read, and was on an older snapshot, still read a table or view after `REVOKE` and `DROP`. Without the `DROP` it got 40001.

**Cause.** Its privileges were [held against the present catalog](revoked-reader-was-checked-too-late.md), which has nothing of what is dropped.

**Fix.** What has been dropped is put back for the comparison, so a lost membership counts. From format 11 the catalog's head also lists the last 256 entries that were changed so that someone may have less.
An object whose grants or owner are among them is not put back, and counts as lost. So does a table whose policies, or their functions, are among them, unless the role bypasses row security. A plain drop fails no reader.

**What was left,** until [one rule replaced the list](drop-hid-an-indirect-loss.md). Until `fleet upgrade` there is no list, and a revocation on the dropped object itself is missed. Three ways stay open after it:
- The owner of a view or function loses a privilege, and the view or function is then dropped. To count that was tried, and failed a backup role's `pg_dump` at `DROP OWNED`, which does both at once.
- An extension's function is revoked, and the extension is dropped.
- A function that a policy calls by name is dropped and made anew, and the table is then dropped. The list does not say which drop came first.

The first form of the fix also failed such dumps if a policy or a column was dropped before its table, or a function was renamed before its drop. An independent test found that.

**Test.** `a_reader_on_an_older_snapshot_loses_what_is_revoked_and_nothing_else`, `a_reader_on_an_older_snapshot_loses_what_its_views_functions_and_policies_do`.

**Cost.** Format 11, and up to 3 KB in a row that each change of the schema writes. A role's reader also gets 40001 if an object that it could use was taken from another role, or got another owner, and was then dropped. So it does for any such drop, if 256 entries were narrowed since its snapshot.
