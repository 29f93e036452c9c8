# A reader's revoked privileges were checked too late

**Found by.** An independent test of roles.

**How it showed.** After a `REVOKE` or `DROP ROLE`, a transaction on an older snapshot still got rows and notices, if its statement then ran into a limit or a timeout. It could end the sessions of a role that it had lost.

**Cause.** A statement was held against the present catalog only after it had run, and not after such errors.

**Fix.** It is also checked before it runs.

**What was left.** Such a reader still read what was revoked and then dropped, since the present catalog could not tell that from a plain drop. We made the first use of any dropped object fail with 40001. An independent test showed that this broke a backup role's `pg_dump --jobs` and queries of `information_schema` where nothing was revoked, so it was undone. [The catalog now tells the two apart](drop-undid-a-revocation.md).

**Test.** `a_reader_on_an_older_snapshot_loses_what_is_revoked_and_nothing_else`, `a_reader_on_an_older_snapshot_ends_no_session_of_a_role_that_it_has_lost`.

**Cost.** None.
