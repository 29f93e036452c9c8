# A role's right password failed during a suspension

**Found by.** An independent test.

**How it showed.** It got 28P01, and its pool's retries made its address suspect.

**Cause.** No role of a suspended database was looked up, so the login met a decoy.

**Fix.** It is looked up, and told of the suspension once it has shown its password.

**Test.** `every_kind_of_session_ends_with_every_kind_of_right_in_any_cell_and_frees_its_locks`.

**Cost.** Such a login wakes the database.
