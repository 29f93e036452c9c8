# A session became the role that took its role's name, or was listed as the owner's

**Found by.** An independent test of roles.

**How it showed.** After SET ROLE and a rename, the session ran as a new role of the old name. And `pg_stat_activity` showed a role's session under
the owner until its first SET.

**Cause.** The setting holds a name, which each statement looked up again. The session noted its names only while some setting was unreported.

**Fix.** From format 8 the first step that looks the name up sends its oid back, and that is kept beside the setting until it is set again. The names
are noted at the login.

**Test.** `a_session_keeps_its_role_when_another_takes_the_name`, `a_session_is_listed_under_its_role_from_its_start`.

**Cost.** `"$user"` in the path still stands for the former name.
