# What a restarted node believes from its own disk

**Problem.** A forget that an old disk brought back lost a commit ([disks-given-up.md](disks-given-up.md)). Raft's own state had been guarded
from the start, and nobody had asked the same of the rest. This is all that a node reads when it starts, found by going through the data
directory, the log's records and every drawer of the shelf. Ask the same of anything that is added: *what if it is old?*

| what | if it is old | why that is safe |
| --- | --- | --- |
| Terms and votes | It might vote twice | It takes the highest term reported, and does not vote in it (P3) |
| Log entries | It might elect a laggard (H1) | P1 and P4. `old_disk_meets_laggard` |
| Members | It might ask the wrong nodes | The latest list reported wins, and strangers are asked too (P2, P7). `removed_while_away` |
| No replica, or a tombstone, where it has since had one | It might vote as a newcomer | Peers list what they share with it, and it gets a blank replica only by recalling |
| A replica that was since removed or dropped | It might bring a partition back | It takes no part until it has heard of that. Salvage asks every node first: `a_replica_that_missed_its_own_removal_is_not_taken_for_the_last` |
| Rows, beside a log of another age | They might not fit | The pair is refused as damaged, or the survey blanks the replica. Chaos (`smeared-disk`) |
| **Bars** | **It might not wait for a node that has returned** | **It was not.** They now count only with a peer's word (P9, P10). `old_disk_remembers_a_forget` |
| Forgotten nodes, as the steward has them | A node that is silent is rebuilt a minute early | They end no wait, and one that is linked is alive whatever they say |
| **The mirror's passwords and tokens** | **A retired password logs in, and a revoked token reads** | **It was not.** See below |
| The mirror's tenants | A dropped one is found, or a new one missed | The replicas say that it is gone, and a miss asks the directory. Only the directory's word erases a replica |
| The mirror's replicas, roster and cells | Requests go to the wrong node | They are hints. The steward decides from the directory's rows, under their locks |
| The roster's names, to notice a replaced disk | A former disk is not noticed, or noticed twice | Any peer's bar will do, and a disk that runs lifts its own (BAR-4) |
| The mirror's quotas | A tenant has its former size or rate for a moment | No answer depends on it |
| Its cell | It has none, and asks again | A cell is for life, and a machine is sent back to the one that knows its name |
| Its pledge at `rookery init` | It might agree to a second directory | Every seed must take part, and any that knows of a directory refuses (F1, F2) |
| The format that it requires | An older build opens the disk | No peer links to that build |
| The format in force | It writes the older one for a moment | Every build reads that |
| Fingerprints of secrets | It refuses to start under a secret that came later | It says so, and changes nothing. The secret itself is not on this disk |
| Its identity | It is a former disk, back in its successor's place | It recalls like any other, and the successor is barred. `power_cut_takes_a_disk` |
| `inodes` | A copy made before this run differs from it | That is its purpose. A snapshot of the volume does not, and is found by its [stamp](going-on-by-proof.md) |
| `damaged` | The mark is gone | So is the damage, or it is found again |
| Sequences, id blocks, tickets' outcomes, idempotency keys, prepares, layouts, usage | | They are replicated rows, read only by a leader that has applied its own first entry |
| Transaction, tenant and partition ids, and the feed's versions | | They are drawn from a leader's term, and no term has two leaders |
| Gateways' tickets | | They are random |
| The number of its run, and those of its peers | It might be taken for a run that was succeeded, or heed one | Peers refuse it until it takes a higher number, and name the others' runs in their reports (RUN-2, RUN-3) |
| A replica's revision, for skipping a backup | One replica says that nothing has changed | All three must say so, and two hold each commit |
| Peers' addresses, the disk's lessons | | Hints |
| Its own certificate | It is an earlier one of this node's | Nothing trusts it but by the proof of a token |
| Its audit log | The calls since the copy are missing | **They are lost,** as with an empty disk. Changes also go to the ordinary log |

**Passwords and tokens.** A node that is cut off goes by what it last heard, which R12 asks for. But on an old disk it went by *less* than it had heard,
from its start until its first round with the directory, and for good if it was alone. A plain kill did the same to the last five seconds. Now no login and
no revocable token is accepted until this run has heard from the directory, or has compared its mirror with every peer that answers, and at least one.
Waiting for the directory itself would break R12. What is left: if the directory is down and every peer in reach is behind too, the node is as far behind as the
best of them. `/metrics` is exempt, since it names no tenant and a node that is alone has most to tell. `an_old_disk_brings_back_no_retired_password_and_no_revoked_token`.

Two processes of one node, and a forgotten disk that returns, are in [going-on-by-proof.md](going-on-by-proof.md).
