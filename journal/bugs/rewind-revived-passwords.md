# A rewind brought old passwords back, and forgot commits

**Found by.** A reading of the journal and the known issues.

**How it showed.** A role's password that had been changed opened the database again. `pg_xact_status` gave NULL for commits that the rewind had kept,
and could answer for another transaction, since ids were given out again.

**Cause.** Roles are in the catalog, which went back whole. Outcomes were in neither backups nor the archive, and ids went on only from the last term
that the archive knew.

**Fix.** Once the former state is fenced, the new one takes its logins and its last id over (REWIND-6), and so does a former state that gets the URL
back, as an independent test of the fix asked. Backups and the archive have the outcomes. Both need format 9.

**Test.** `a_rewind_brings_back_no_login_of_a_role_that_has_been_ended`, `after_a_rewind_just_the_transactions_that_it_has_kept_are_called_committed`.

**Cost.** The switch takes two more round trips, and two commits. The archiver decodes each entry twice. A role that a rewind revives needs a new
password.
