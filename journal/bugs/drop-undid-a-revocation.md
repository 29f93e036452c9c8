# To drop a table gave it back to a reader that had lost it

**Found by.** An independent test of roles.

**How it showed.** A transaction that had only read, and was on an older snapshot, still read a table or view after `REVOKE` and `DROP`. Without the `DROP` it got 40001.

**Cause.** Its privileges were [held against the present catalog](revoked-reader-was-checked-too-late.md), which has nothing of what is dropped.

**Fix.** What has been dropped is put back for the comparison, so a lost membership counts, and so does what a view's owner has lost. From format 11 the catalog's head also lists the last 256 objects whose own grants, owner, policies or body were changed so that someone may have less. Such a one is not put back, and counts as lost. A plain drop still fails no reader.

**What is left.** Until `fleet upgrade` there is no list, and a revocation on the dropped object itself is missed.

**Test.** `a_reader_on_an_older_snapshot_loses_what_is_revoked_and_nothing_else`, `a_reader_on_an_older_snapshot_loses_what_its_views_functions_and_policies_do`.

**Cost.** Format 11, and up to 3 KB in a row that each change of the schema writes. A role's reader also gets 40001 if an object that it could use was taken from another role, or was a view or function that was replaced, and was then dropped. So it does for any such drop, if 256 objects were changed in those ways since its snapshot.
