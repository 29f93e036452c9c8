# An import purged the database that it had sent clients to

**Found by.** An independent test of the operator's tools.

**How it showed.** The source crashed as `--finish` ended. The command tried again, purged the new database, and said that nothing was imported. With
a bad token or a new password, `--cancel` after the switch made the source writable too.

**Cause.** The phase was inferred from what was missing. The new database's record was dropped on the strength of a note at the source that was not
durable, and a refusal by the API was taken for "no switch".

**Fix.** Notes are flushed even under `synchronous_commit = off`. The new database is dropped, or the source reopened, only on proof that there was no
switch: a recorded phase before it, or an empty database. Without proof the command changes nothing, and `--detach` frees the source.

**Test.** `after_the_switch_no_command_drops_the_new_database_or_reopens_the_old`, and the three tests of `imports/interrupted.rs`, which stop the
command after each statement on either side.

**Cost.** One more option.
