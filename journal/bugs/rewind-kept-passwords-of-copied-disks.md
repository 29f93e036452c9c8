# A rewind kept the passwords of copied disks, and revived others before an upgrade

**Found by.** An independent test of rewinds, and a reading of the known issues.

**How it showed.** All disks came back as older copies, and the database was rewound to its last good moment. A password that had been changed by then still opened it.
Before `fleet upgrade` from format 8 or earlier, any rewind brought such a password back.

**Cause.** Copies begin a branch, which is not held against the archive, so their logins passed for the present ones. And a leader of format 8 has no call by which a new state takes logins over.

**Fix.** A rewind to a moment of an earlier branch holds the home's log, in every later branch, against that branch's archive. If the disks lack some of its commits, either history may have
ended a login, so a role keeps its password only if both agree. That shows for as long as the new branch's archive has its first entries, which is about the retention.
An independent test of the first fix got past it with another branch or rewind in between.
Before format 9, a rewind is refused if a role has a password at that moment. Comparing with the present would miss a change that is made during the rewind.

**Test.** `a_rewind_on_old_disks_that_have_begun_a_branch_keeps_no_password_that_the_former_branch_has_changed`,
`until_the_upgrade_a_rewind_is_refused_if_it_could_bring_a_password_back`.

**Cost.** Such a rewind reads some of the home's log once more. A database whose roles have passwords cannot be rewound until the upgrade from format 8 is finished.
