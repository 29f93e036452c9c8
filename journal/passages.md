# A tenant changes cells record first

**Problem.** A tenant must move between cells while it serves, through any crash, and no two directories may steer it
at once. Two that did would pull its replicas in different directions. One that wrongly thought a partition was nobody's
would have it destroyed, and a replica that is destroyed tells its peers to do the same.

**Options,** weighed on paper.
1. *Copy it, as a restore would, and switch over.* New partitions, a fence that must carry prepared transactions, tickets
   and idempotency keys, and a second proof of R4 and R5.
2. *The old directory moves the replicas to the other cell's nodes, and then hands over the record.* It would place
   replicas on nodes whose load, zones and drains it does not know, and the other packer would meet strangers.
3. *Hand over the record, and let the new directory move the replicas* (chosen). To it, the old nodes are members that are
   being drained, and `mend` already knows what to do with those. Partition ids are unique in the fleet, so the Raft
   groups simply go on. Nothing below the control plane knows of a passage, so R4 and R5 need no new argument.

The rules are C1 to C4 in `control/src/directory/migration.rs`. Between the old directory's commit and the new one's,
the tenant is the new cell's but nobody acts for it. It serves, and is not repaired. The old cell asks first whether
the new one is up and has room, so that gap is one round trip unless the new directory fails just then. There is no way to
call a passage off, since that would need the new directory's word, which is just what would be missing.

**R6 needed something new.** A node can come back on a disk from the middle of a passage that ended long ago, and must
hear from members in a cell that no record mentions any more. So a node keeps a link to whoever its replicas list, and
asks the other cells where that is (`cells/visitors.rs`).

**Three holes that were found by reading,** before the first run.
- The old cell's nodes hold replicas that their directory no longer lists, which is how an orphan looks. Hence C4.
- A drop that reached the old cell just after the tenant had left found no record, and would have said "done".
- A tenant that moved on at once could be given away by a cell that did not have its deed yet. Hence C3.

**The autopilot** sends a tenant away only when a node stays past its ceiling, the packer has nowhere to put what it
holds, and another cell says that it has room for that tenant's measured profile. A tenant that has come in the last hour stays,
so one that is too much for any cell does not tour them. New tenants go to the cell with the fewest for each node.

## What the checks showed
- The first 147 seeds of `cells` found two bugs, and the next 800 two more. An independent sweep found a fifth. All are in
  [bugs/early.md](bugs/early.md), and none gave a wrong answer.
- **A wrong guess.** I took R4 and R5 to be all that depended on the directory's identity. But a split's order bore a number from the
  directory's own terms, so a tenant that came to a younger cell could not be split. Chaos met the same bug within a minute.
- Each of the seven planted bugs was found: five within seven seeds, the missing search for far members at seed 22, and the
  disowned partitions at seed 137.
- Chaos on twelve nodes in two cells, for 317 s: 24 kinds of fault, 103 passages, 116 splits and merges, 270,000 commits, and no broken promise.
- Another run, of 277 s, failed: a node was never up again, since it waited for lost disks about partitions that no tenant had. That fits the
  retired partitions of [bugs/early.md](bugs/early.md), whose mend it lacked. With the mend, the same seed passed but ended one fault short of the one that had failed,
  and 17 faults of only the kinds involved, with 34 passages, passed too.
