# After a former state was brought back, restores took the wrong state

**Found by.** An independent test of backups.

**How it showed.** A moment at which the rewound state had been serving gave the other one. `latest` by address gave the abandoned one.

**Cause.** The former state knew nothing of its successor, and nothing among the backups showed that it had come back.

**Fix.** It is handed its successor's history, and is backed up anew. The backups of all states are taken in the order of their names.

**Test.** `each_moment_has_the_state_that_was_serving_though_a_former_one_was_brought_back`.

**Cost.** One backup at each undrop of a database that has been rewound.
