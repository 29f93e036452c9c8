# Only a statement had its login checked

**Found by.** An independent test.

**How it showed.** A retired password went on listening, kept its locks while it was idle, read the change stream and dropped slots. A dropped role, or one without `REPLICATION`, streamed on for two seconds. A node that was cut off admitted an address that had been removed. Any role could run `IDENTIFY_SYSTEM`.

**Cause.** Two of the backend's actions held a login against the partition's revocations, and a gateway looked only when its client sent something. Partitions knew nothing of addresses.

**Fix.** See [the decision](../ending-logins.md). A drop during a move between cells now fences the database's partitions too.

**Test.** `every_kind_of_session_ends_with_every_kind_of_right_in_any_cell_and_frees_its_locks`, `a_leader_does_nothing_for_a_login_that_has_ended_and_tells_it_nothing_that_it_was_waiting_for`, `a_transaction_whose_leader_has_moved_ends_with_its_login`, `no_session_commits_once_a_database_has_been_dropped_on_its_way_to_another_cell`, `a_gateway_that_cannot_know_of_the_end_of_a_login_is_refused_by_the_leader`.

**Cost.** Format 15. Each step of a transaction that was open during a move takes one more round trip. A request to another node is about 20 bytes longer. `db addresses` needs a leader at each of the database's partitions, and ends the sessions that it leaves out.
