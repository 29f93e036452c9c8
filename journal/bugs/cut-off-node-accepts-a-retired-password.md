# A node that could not know of a retirement gave out rows for the password

**How it showed.** A database's nodes were down while its password was retired, and came back when the directory's were down. The retired password read rows. So did a session of a suspended database, at a node that had been cut off.

**Cause.** Only the gateway checked a login, by its mirror, and it must go by that when no directory answers (R12). The order was acknowledged without any of the database's own replicas.

**Fix.** Every partition of the database commits the retirement or the suspension before the call is answered, and a split copies them to its new partitions before it moves a row (`control/src/revocations.rs`). Each step names its session's password, and the leader
refuses it before it runs and again before it answers or commits (B6). So logins still need no directory, and whoever can serve rows knows. If a call to resume fails halfway, the first session that is refused has the root asked again.

A token gives no rows. The two reads that show statements or keys, `sessions` and `explanation`, now ask the root whether an issued token stands, as changes do. A node that is cut off still lets a revoked token read names and figures,
since an operator needs those most when the directory is down. [That has since been narrowed](revoked-token-read-at-a-cut-off-node.md).

**Test.** `a_gateway_that_cannot_know_of_the_end_of_a_login_is_refused_by_the_leader`, `the_partitions_that_a_split_makes_know_which_logins_have_ended` and `a_suspension_that_only_a_partition_still_has_is_lifted`.
For tokens, `a_node_that_cannot_know_whether_a_token_stands_shows_it_no_session`.

**Cost.** Retiring, suspending and resuming wake the database, and fail with 503 while one of its partitions has no leader. The gateways then have the suspension all the same. A step has nine more bytes and two atomic loads; not measured.
A partition has one more record. Passwords that an earlier build retired are known only to the mirrors.

**Attacked.** An independent review rotated passwords, suspended and resumed on real processes in two cells: under `LOCK TABLE`, open changes of schema and of rows, in a full database, in a passage, and during a split and a restore. It also backed up, restored, split,
merged and moved a suspended database. A valid password was never refused afterwards, through any node. Nine suspensions under load, each while a node was cut off or dead, all took effect and were lifted. Nothing broke.
