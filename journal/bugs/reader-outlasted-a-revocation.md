# A role's open transaction outlasted a REVOKE

**Found by.** An independent test.

**How it showed.** In a database that was split while it was empty, once its leader had moved. Also for some tenths of a second at a leader that was cut off and had been replaced.

**Cause.** A reader whose leader had gone asked the home whether the catalog had changed, and gave its own partition's version, which the home counts otherwise. And a leader that did not know itself to be deposed was trusted.

**Fix.** A version says whose it is. A role's statement that shows anything has its leader confirmed, once for each step, unless its gateway's own replica is witness enough.

**Test.** `a_reader_whose_leader_has_moved_loses_what_is_revoked_whatever_its_partition_has_counted`, `a_role_is_shown_nothing_by_a_leader_that_may_have_missed_a_revocation`.

**Cost.** In a transaction of a role other than the owner, each step after the first that returns rows or has not written waits for a round trip to a follower, unless it came through one. Not measured.
