# `latest` lacked the last commits of a database that was rewound and dropped

**Found by.** A test of the simulator, once signatures had changed its schedule.

**How it showed.** A database was rewound, written and dropped before its next backup. A restore of `latest` just then lacked that commit.

**Cause.** A restore has the replicas archive their last commits first. It looked for them under the name in the manifest, which for a stopgap is `NAME.rewinding`.

**Fix.** It looks under the database's name.

**Test.** `the_latest_of_a_database_that_is_dropped_just_after_a_rewind_is_not_from_before_that`.

**Cost.** None.
