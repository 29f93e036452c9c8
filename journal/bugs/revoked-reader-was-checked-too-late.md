# A reader's revoked privileges were checked too late

**Found by.** An independent test of roles.

**How it showed.** After a `REVOKE` or `DROP ROLE`, a transaction on an older snapshot still got rows and notices, if its statement then ran into a limit or a timeout. It could end the sessions of a role that it had lost. It also read a view that had been revoked and then dropped.

**Cause.** A statement was held against the present catalog only after it had run, and not after such errors. An object that was gone counted as no loss.

**Fix.** It is also checked before it runs. The first use of another owner's object that has been dropped since the snapshot gets 40001.

**What is left.** One that the transaction had used before is still read, so that a dump outlasts a `DROP TABLE`.

**Test.** `a_reader_on_an_older_snapshot_loses_what_is_revoked_and_nothing_else`, `a_reader_on_an_older_snapshot_ends_no_session_of_a_role_that_it_has_lost`.

**Cost.** That 40001 comes also where nothing was revoked before the drop. The database's owner never gets it.
