# Going on without a disk

Some of this has since been tightened: see [going-on-by-proof.md](going-on-by-proof.md).

**Problem.** A restarted replica waits to hear from every member ([old-disks.md](old-disks.md)). Two things end that wait for a member that
cannot answer, and both were wrong. `fleet forget` was kept on each node's disk, so an old copy brought back a forget that the node's return had
ended, and a commit was lost. And nothing but `fleet forget` ended it, so a power cut that took one disk was an outage until somebody came.

**Options** for keeping a forget. None was measured: they differ in what they lose, not in speed.

1. In memory only. Safe, but every later restart needs the command again, and on three nodes there is nowhere to rebuild.
2. For good: a disk that was given up starts over as a new node if it turns up. A fact that never changes is safe on any disk. But a volume
   that failed to mount looks just like an empty disk, and on a bad day the disk that we threw away is the last copy.
3. In each partition's log, by removing the voter. That wakes every sleeping group, and needs the leader that the wait is keeping from us.
4. On the peers' disks: a replica believes a bar only if another member reports it too, and a bar can be lifted.

**Decision.** The fourth. The rules are BAR-1 to BAR-5 in `multiraft/src/recovery/quarantines.rs`, and P8 to P10 in `rejoin.rs`. Bars are one small
record per node, whatever the number of groups, and nothing in them needs the directory.

**Our first design was wrong** in assuming that a forgotten node restarts, and so must speak to every member before it takes part. One that was
only paused wakes and commits with one peer, while the other still holds the bar and would later vouch for it. Hence BAR-5, and the story
`forgotten_node_was_only_paused`. Nor is it enough to send bars with reports: a node that returns can be added to a partition whose third member never
hears from it. So bars ride on every envelope until the receiver's pulse shows that it has them, which at rest costs three bytes a pulse and one an envelope,
and nine more a pulse once there has been a bar.

**An empty disk is safe to pass over if the other two are sound,** since that is plain Raft. So the question is only whether one of them may be
old. Each node notes the inodes and times of its files, and says in its reports if they are no longer the same. It keeps saying so until it has been up,
or a second restart would make a copy look sound. A snapshot of a volume shows nothing, and beside an empty disk it is a second loss.

**Two disks of three** leave no majority, so `fleet forget` used to end the wait for word and nothing else: the partition stayed down for good, though we told
people to run it. Now the last voter is *salvaged* (`multiraft/src/host/salvage.rs`). We thought of letting forgotten voters vote and acknowledge by proxy, which
would keep every change in the log. But they may return, with other committed entries at the same indexes, before they have been removed. So the survivor leaps to a position
that they cannot have reached, as the only member. That leap would also make the true members of a partition erase themselves, if the survivor had merely missed its own removal,
so every node of the cell is asked first. Two losses in the midst of a swap leave two voters and no majority: see [salvage-left-out-moves.md](bugs/salvage-left-out-moves.md).

## Two holes that a second reader closed
**A salvaged directory may lack its newest tenants.** Their nodes then erased them as orphans, and the sequence drew their ids again. Refusing to salvage a directory
that is behind some mirror would not do: mirrors are flushed lazily, so after a power cut none may know either, and the cell would stay down. So the directory reads from
its own log's index how often it was salvaged, which no crash can separate from the salvage. Each time opens a new range of ids (`directory/ids.rs`), and a partition from
before is disowned only on a record of its removal (P3). Left out: the missed tenants are not listed again. A lost change of cells [is made good](bugs/salvage-passes-a-silent-cell.md).

**A forgotten disk may return with commits that the survivors lost.** Raft takes a follower's committed entries on trust, so it was counted as holding the leader's, and with a
later term it could win an election. Erasing every forgotten disk that returns is simple, but throws away a good copy nearly every time. Instead the survivors leap 1,024 terms when they
go on without it (P11), which makes the two histories tell apart, and a replica that a leader contradicts is rebuilt (P12). The leap wakes the partitions concerned at each restart.
