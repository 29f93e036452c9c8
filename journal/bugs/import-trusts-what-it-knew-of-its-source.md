# An import went by what it had once known of its source

**Found by.** An independent test of the fixes to the import.

**How it showed.** Large objects that were made meanwhile were left behind, and a resumed `--finish` left a reopened source writable. A failed one
left a pool read-only. Ending sessions never finished while clients reconnected. `--cancel` held a table while a standby was away, and left an
identity beside any other publication.

**Cause.** Faults were listed only at the start, and the note was taken for the setting. Sessions keep their defaults, and those of other roles show
no start. Commits were made to wait for standbys.

**Fix.** Faults are listed again at the switch, and a resumed run closes and checks the source before it says anything. Sessions are listed once, and
ended at both changes. Only `synchronous_commit = off` is overridden. Only another import keeps an identity.

**Test.** Three tests of `imports/sources.rs`, for large objects, the reopened source and the identity. The sessions and the standby have none.

**Cost.** A resumed `--finish` reads the source twice.
