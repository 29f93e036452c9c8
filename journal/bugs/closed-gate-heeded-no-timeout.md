# A commit at a closed gate could not be stopped, and a throttled writer ignored `lock_timeout`

**How it showed.** By reading, and in the attack on [the throttle](split-never-ended.md). A reader that gives way can keep the gates closed for 10 s, and a move can delay a writer for 20 s.

**Cause.** The gate was passed inside the commit, which nothing may interrupt, though nothing has been logged or prepared by then. And the throttle knew no limit but its own.

**Fix.** A step passes the gate before it begins to commit, and until then heeds a timeout, a cancel request, `pg_terminate_backend` and `db suspend`, which all come the same way. Its transaction is then rolled back.
The wait for the throttle ends in 55P03 after `lock_timeout`.

**Test.** `a_commit_that_waits_at_a_closed_gate_can_be_stopped_and_leaves_nothing`, `a_writer_that_a_move_slows_heeds_its_lock_timeout`.

**Cost.** A commit takes its leader's mutex once more; not measured. A writer whose `lock_timeout` is shorter than a move's delay now fails until the move ends, where it used to wait.

**Attacked.** An independent review read the order of consent, gate, lane and log: a commit is inside the gate from when it passes until it is applied, and takes no lock in between that a reader could hold. On real processes, nine clients made 23,000 transfers
across partitions, of which another 2,500 were stopped by a timeout or a cancel request, while nodes were killed and the database was split and merged. Each of 1,000 slow readers and 25 restored backups saw one consistent state, and no stopped transfer was ever
there. How many were stopped just at the gate is not known. The change to the throttle was only read.
