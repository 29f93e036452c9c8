# Undoing a rewind revived a retired password, and ended a suspension

**Found by.** An independent test of the operator's tools.

**How it showed.** After a rewind, `db drop` and `db undrop --id` brought the former state back with the passwords that it had had, and without the operator's suspension.

**Cause.** Passwords and suspensions reached only the record that had the name.

**Fix.** The state that had the URL last hands them down, when another is brought back or before it is purged (`calls/former_states.rs`). A rewound database also keeps its age, so it is not purged early as a young one.

**Test.** `a_former_state_comes_back_with_the_passwords_and_the_suspension_that_its_url_had_last`.

**Cost.** Purging a database that has been rewound needs every cell to answer.
