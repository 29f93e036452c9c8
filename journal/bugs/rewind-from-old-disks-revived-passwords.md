# A rewind from lost or old disks brought former passwords back

**Found by.** A reading of the known issues.

**How it showed.** A password that had been changed after the moment opened the database again.

**Cause.** The logins were taken only from the former state itself, and such disks cannot tell them.

**Fix.** They are taken from the latest state in the archive. After `--to present`, either history may have ended a login, so a role keeps its
password only if both agree. If the archive cannot tell, no role keeps one.

**Test.** `a_rewind_from_old_disks_brings_back_no_password_that_the_archive_knows_to_be_changed`.

**Cost.** Such a rewind reads the home's log since the last backup once more.

That left [disks that begin a branch, and the time before an upgrade](rewind-kept-passwords-of-copied-disks.md).
