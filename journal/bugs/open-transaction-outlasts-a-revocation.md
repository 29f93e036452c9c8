# An open transaction went on reading after REVOKE or DROP ROLE

**Found by.** An independent test of roles.

**How it showed.** A session that had only read could read any table that its role once could, for as long as it kept its transaction open.

**Cause.** Such a transaction gives way to a writer, and goes on at a snapshot, catalog and all.

**Fix.** A role's statement on an older catalog is also held against the leader's present one, once for each version. If a role within its reach has
lost a privilege, or is bound by other policies, it gets 40001.

**Test.** `a_reader_on_an_older_snapshot_loses_what_is_revoked_and_nothing_else`.

**Cost.** The loss may concern a table that the transaction would never have read. A reader that stays at a former leader after a move is not checked,
nor is what the owner of a view has lost.
