# A password from 0.3.0 opened a copy in another cluster

**Found by.** An independent test.

**How it showed.** A role's password that was set before format 15 opened a restored copy in another cluster, whose owner was `t1` too.

**Cause.** Such a password is bound only to the owner's name, and the upgrade does not bind it further.

**Fix.** A restore that gives a new URL takes the roles' passwords out before the copy is served. That covers the backups of every release, which no change to the original could.

**Test.** `a_password_from_before_format_15_opens_no_copy_whose_owner_has_the_same_name`.

**Cost.** One request at the end of each such restore, and a commit if a role has a password. Copies that were restored earlier stay as they are.
