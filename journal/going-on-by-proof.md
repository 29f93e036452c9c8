# Going on by proof

**Problem.** A restarted replica asks the others what it promised ([old-disks.md](old-disks.md)), and may pass over a disk that is gone
([disks-given-up.md](disks-given-up.md)). That was safe for one loss. But it went on wherever nothing *showed* a second, and a snapshot of a
volume shows nothing. Commits were lost in silence, and their last copies erased.

**The rule.** Where a node cannot prove that it is safe to go on, it waits and says for what. It never erases what may be the last copy of anything.
Which cluster a disk belongs to is in [cluster-identity.md](cluster-identity.md).

## The design
The code has the rules in full: RUN-1 to 6 in `multiraft/src/recovery/runs.rs`, P9 to P14 in `rejoin.rs`, and ASIDE-1 to 4 in `host/aside.rs`.

1. **A disk is current, unproved or old.** It is current if this run made it, has caught up on it, or was given proof. A single replica is also
   current once it has recalled and owes nothing.
2. **The proof is kept off the volume.** Each write to the log carries a stamp, which the node then copies to a file in `/dev/shm`. A killed
   process finds it again. A machine that restarts does not, and no snapshot of a volume holds it. A run without proof voids it.
3. **A disk is old** if its files are copies, if it is behind that file, or if it is behind a stamp that a peer has heard in a pulse.
4. **Beside a disk that was replaced, all the others must be current** (P10). Otherwise the partition waits for `fleet forget`.
5. **An old disk waits if it makes a majority with others that are old or unproved** (P13). `fleet forget` of such a node, though it runs, says that no better disk will come.
6. **A forget counts only at first hand** (P9). Bars spread by hearsay, even to replicas whose list of members was left long ago.
7. **Runs are numbered, and a node heeds only the highest of each peer.** A run without proof is answered only once its number is on the
   peer's disk. One that is refused takes a higher number and recalls like any old disk. A witness's word names its run.
8. **Going on without proof leaps in term, and the first commit then renews the list of members** (P11, P14). Lists are ordered by term, so
   whatever only the lost disks knew is earlier. With proof there is no leap, and one forget causes about one.
9. **A replica that meets a log from after a leap is copied to a file before it is erased or overwritten,** and an alert fires until a person
   removes that file.
10. **A node is not `up` while it hears no majority, or lacks what a voter had when it came back in touch.**
11. **`fleet forget` names the databases that may lose commits by it.**

**Options that we left.** A refused run could exit. But a new run on an old disk is refused just the same, and cannot always be told from one that
woke up, so both do the safe thing. Setting the whole disk aside would have needed no new code, but takes every sound replica on it away too.

## Two cases that have no fix
**Two of five nodes.** Suppose a commit is acknowledged when *k* nodes of *n* have it. Destroy those *k* at once, before any more is sent: nothing
that remains has the commit. So to survive every minority, *k* must exceed every minority, and each commit must be flushed on a majority of the
whole fleet. Erasure codes shrink the copies and not their number: if the nodes outside every minority can rebuild a commit, more than a minority
took part in it. We found no way round that. What holds is that the partition waits, and that `fleet forget` names it.

**Two snapshots and no trace.** Take a history in which A and B are copied, and all three machines then lose power. Take another in which C is
cut off at the same moment, A and B commit, all lose power, and A and B are put back to those copies. Every bit that any node can read is the same in both.
The first must serve without a person, or no power cut could be survived, so the second does too. Only a record outside all three machines could tell them apart,
and it would have to be written before each commit is acknowledged: a fourth replica. The argument needs *no* trace, so it now covers much less: a machine
that stayed on, a copied file, or a pulse that C heard after the copy and still remembers each make the partition wait. If the sound disk turns up after such a loss, its entries may have
the same terms as their successors, and the replicas then differ unnoticed. Empty it instead.

## More that have none
Each proof gives two runs in which the nodes that must decide have the same bits on their disks, in their memory and from their links. In the first, a promise says what they must do.

### Two snapshots that only a bystander knows for old
A, B and C hold a partition, and D holds none of it. C is down. In the first run A and B lose power, D is destroyed, and A, B and C start again. In the second A and B are copied at the moment of that power cut,
go on to commit, and restart on the copies, while D, which heard their later stamps, does not answer. A, B and C cannot tell the runs apart for as long as D is silent. The first has lost one node for good and crashed the rest,
which [the README](../README.md) promises to outlast without a person. So they serve after some bounded time, and the second run keeps D silent for longer than that. A longer wait for D would only move that limit.

When D does speak, the commit is on no disk, and clients may have read and written without it. That saves no commit, but it [raises an alert](a-cell-that-is-given-up-stays-out.md#the-bystanders-alert).

### A cluster that returns to the disks that it left
In the first run all nodes are killed, stay down for a day, and start again. In the second their disks are copied during that day, the copies commit on other machines and are stopped, and then the same nodes start again.
Reading a disk leaves nothing on it, or in its machine's memory, that a backup of it would not. The first run must serve without a person, so the second does too.
The copies could leave word only outside both sets of machines, such as in the place for backups. A cluster need have none, and must start while that is down.

### Two nodes that are forgotten while they are cut off
In the first run A is destroyed. In the second A is cut off from B and C at that same moment, and is told to forget them. B and C hear the same in both: nothing. In the first they must go on committing, so they do in the second.
Nor can A refuse, or wait until they have stopped: for A the second run is the same as a third in which B and C are destroyed, and there `fleet forget` must let it go on. A lease would stop B and C only if A had to renew it,
and then the first run would stop too. So both sides commit, and only one history can remain. The other is set aside in files.

### A running node that is put back with its memory
In the first run C is cut off, A is destroyed, and C is then reached again. In the second B's machine is copied with its memory at the moment when A would have been destroyed, A and B commit, A is cut off, B is put back, and C is reached again.
B's process has not restarted in either, and B and C have the same bits in both. The first has lost one node, so they must serve, and so they do in the second. No proof of a disk has a part in that.
`a_running_node_that_is_put_back_with_its_memory_loses_no_commit` in the model is expected to fail on it. A node that *starts* on such a machine [waits](bugs/restart-by-proof-lost-commits.md).

### Half of a transaction, after two of a partition's disks are lost
T writes in P and Q while one replica of Q is down, and is acknowledged. Later commits in P build on it. Q's other two disks are then destroyed. To complete T, P would have to keep Q's half for as long as any replica of Q is away,
and also every commit of Q alone that T had read, which makes it a fourth replica. To undo T is to undo acknowledged commits in P, which has lost no disk. So the database either stays down, as it does until `fleet forget`, or shows one half.
Set-aside files of different moments are the same case. A restore from the archive gives a whole state. `tests/known-issues/replicas/forget_leaves_half_of_a_transaction.py` shows it.

### A test bed on the machines of its original
In the first run a cluster's disks are copied, the copies are started on the same machines as a test bed and commit, and then all is stopped and the original starts again. In the second the copies were meant to replace it, and the old directories
are started by mistake. Only what the operator meant differs. The second must not serve without the copies' commits, so the first waits for `fleet forget` too.

### A clone of running machines
In the first run a cluster takes a backup, and removes the one that `--keep` no longer allows. In the second its machines are cloned just before, with their memory and addresses, the original is idle, and the clone takes that backup.
The clone is the first run, step for step, and the place for backups answers it alike. So it removes the same backup, or else `--keep` never removes any. A lease or a counter in that place is cloned with its holder, and numbers that
are drawn afterwards differ without saying which is the original. The two could notice each other once both have written, which is after the removal. Only the hypervisor knows sooner, and a node cannot count on being told.

## Not built
- Reading a replica that was set aside back into a database came [later](what-erases-a-replica.md).
- If `fleet forget` is wrong, and a majority of *later* members returns where it cannot reach the survivors, it serves until they meet. What it commits
  meanwhile is set aside. To them that is the loss of one node, which they must outlast, so [no fix is possible](#two-nodes-that-are-forgotten-while-they-are-cut-off). It is a known issue.
- A proof can be stale: if the node ran on another machine meanwhile, and comes back to the first on a snapshot from the moment that it left. Only its
  peers' memory shows that: each has the later run's number on its disk (RUN-2), and so takes the proof away. If all of them have gone back too, no trace is left, which is a known issue. A snapshot of a machine's memory is a run that was frozen, and is refused as one.
- The stamps that a node hears reach its disk only with its own writes, twice a second at most, so its restart forgets the latest. The model found that. It can take the only trace of two snapshots.
- A node that holds no replica of a partition may remember more of a member's disk, and says so when they meet. The recall does not wait for that, or after a power cut any node that is down would stop
  every partition. It is a known issue.
- A copy that is started on the same machine as its original takes over the file, so the original has no proof at its next start. It is taken for old, and may wait, but loses nothing.
  A fix was tried and undone. It kept the original's file under a second name while that still ran. But a test bed cannot be told from copies that are meant to replace the cluster, and going back to the old directories
  then lost the copies' commits in silence. A needless wait is the lesser harm.
- Two processes of one node that both stay linked take turns, and neither is `up` for long. Their logs say so, and no alert does.

## What it costs
- **Availability.** A power cut that takes one disk now needs `fleet forget`, as does an empty disk while another holder's machine restarts, or its
  container if that loses `/dev/shm`. So does a cluster that is started on copies of its disks, and an old disk beside a machine that has restarted. A node that restarts without proof also waits for one flush of each peer.
- **Speed.** About 60 bytes more in each write to the log, and one write to memory by a system call. Not measured.
- **Formats.** Three new records in the log: the stamp, the runs of peers, and the nodes that an operator forgot. Envelopes, pulses and reports have new fields.

**Attacked.** An independent review read the code, and ran real processes under a load that checked every read: two processes of one node while any one or two of the four were frozen, and
minutes of power cuts, rolling restarts, kills in mid-start, and single old or empty disks. None lost a commit or needed a person. Other cases broke it in four ways:
[trace-of-an-old-disk-was-not-used.md](bugs/trace-of-an-old-disk-was-not-used.md) (two), [upgrade-lost-a-forget.md](bugs/upgrade-lost-a-forget.md) and
[succeeded-peer-never-expired.md](bugs/succeeded-peer-never-expired.md). Both arguments stand. The first rules out a fix for fleets of every size, not for five nodes alone, where five replicas would do.
The second covered less than the code lost. Two changed tests had become weaker, and are strict again: the simulator forgot a disk on any node's complaint, even after mere kills, and the model had no power cuts left.
