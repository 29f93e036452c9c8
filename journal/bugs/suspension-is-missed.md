# Some nodes served a database that was suspended

**How it showed.** Through a node whose own cell had no directory, a suspended database of another cell took logins and writes for good. And a node that woke from a pause ran the statements
that were waiting for it before it heard of a suspension, or of a retired password.

**Cause.** A suspension reached a node only through its own directory. And nothing made a session wait for the news that its node had missed.

**Fix.** The sighting that a node fetches from a database's cell says whether it is suspended. A node that has stood still for a second, or was in a minority, holds its sessions and logins
until its mirror has caught up with the directory or with its peers, for at most three seconds (`control/src/node/isolation.rs`). After that it goes on by what it has, as does one that stays in a minority: R12 asks for that.
So a node that reaches a database's leader but neither a directory nor a peer that knows better still accepts what was withdrawn. Only a check at the leader would end that.

**Test.** `a_suspension_reaches_the_nodes_of_a_cell_whose_directory_is_down` and `a_node_that_wakes_serves_no_session_whose_right_has_ended_meanwhile`.

**Cost.** Each message of a session reads the clock once more; not measured. After a pause or a cut, sessions wait for one round trip, or for three seconds if the directory is down. A sighting has one more field.

**Attacked.** An independent review read the fix, and showed what remains on real processes: a database's nodes are down while a password is retired, and return when the directory's are down. The retired password then reads rows.
