# Replicas that lead only as a last resort

Two kinds of replica have a sound log and unsound rows: one that [missed a restore's files](bugs/node-was-up-without-its-rows.md), and one that a comparison [has accused](bugs/accused-replica-was-copied.md).
Independent tests had the first elected, and the second copied. Nothing below was measured. The options were weighed by reading.

| option | why not |
| --- | --- |
| bar it from elections | it may have the only log that can win, and then nobody leads |
| have it refuse entries, so that its log is never the longest | a majority may need it, and an accused one has them already |
| erase it, and rebuild it | two wrong copies can accuse the right one, and nothing is erased on an inference |
| let it win, and hand over | that alone makes most failovers two, and an accused one may serve in between |

**Chosen:** it wakes the others, and stands only after 2 s, or once it has turned one of them down for its log. If it wins, it hands over as soon as another has its log. So it changes only who stands, and no rule of Raft.
An accused replica still serves while no other can. The alert has then told the operator.

The host does not know what rows mean, so the layer above tells it who is accused: at the start, at each election and at each checksum. That read is tried in memory first.
At first it always went to another thread, which moved the schedule of every simulated story.

## What went wrong
- A move that named an accused replica as its leader waited for it for ever. A refusal would have needed a new format, so the move ends with another leader.
- A comparison no longer asked the follower that it had copied, and so waited for a silent one until its link was given up. It now turns to the leader after 300 ms.

## Finding what release 0.3.0 left
[A torn flush](bugs/flush-missed-a-new-tree.md) leaves no sign in a store, and strikes only a replica that has a tree. The routine check would come a day later, take days, and pass over idle databases.
A check at `fleet upgrade` would leave the whole roll unchecked. So each store lists its trees when a later build first opens it, and its node orders a pass for each. A partition is then compared once for each of its replicas, and each after that replica's last run of 0.3.0.
Keeping all of them from leading until then would stop every large database for hours.
