# What a restore can know

`fleet restore` has only the files of one place. It gave an old state in silence from a place that a successor had never used, and refused the idle moments
of a lost cluster. Both came from an archive that said nothing once commits ended.

## Attestations
Every nine seconds each cell now writes the time, and where the logs of its resting databases end. A database rests once most replicas of each partition
have named the same end for eight seconds, and the archive reaches that.

A time alone would have been smaller. But a copy can take that file later than the logs, and would then vouch for commits that it lacks. With the ends, a restore checks for itself.

## Successors
A restored cluster that backs up elsewhere leaves a sign in the archive that it came from. That had been rejected, since a drill's sign would stop the real restore.
Now the sign names the last attestation that its writer saw. A later one shows that the original lived on, and voids the sign. No clocks of two clusters are compared.
An original that attests nothing cannot void it, so the refusal names the file to remove.

## Test beds
A copy of a cluster's disks that is started elsewhere has the same bytes, and sees the same place, as that cluster after all its machines were put back to snapshots.
The first should serve, and the second must not. So the operator has to say which it is, and the default is the one that loses nothing.

A cluster asks only the branches that its disks have been on. A branch that it does not know may be a test bed's, of any release, and that must not stop its original.
So snapshots from before a branch began are held only against the commits from before it. That is [a cluster that returns to the disks that it left](going-on-by-proof.md#a-cluster-that-returns-to-the-disks-that-it-left).

## Three cases that have no fix
A restore is a function of the bytes at its place. In each row, two histories leave the same bytes. The first must be restored, so the second is too.

| must be restored | has the same bytes |
| --- | --- |
| the place of a cluster that was lost at noon, or a copy of that | a copy that was taken at noon, of a cluster that went on |
| the same | a place that has taken no write since noon, be it from its cluster or from a successor |
| an archive from before format 8, whose cluster was lost just before it wrote a file | the same archive, after it has lost that last file |

The third holds for a cell's list too: a fleet that had dropped those databases leaves their backups and logs, and no list that names them.
Only something outside the place can tell such histories apart, and after the loss of a cluster that is the operator. So the command says until when
the place was in use, or that an old archive cannot show it.

## A clone of running machines
A clone with its memory, addresses and disks is in the same state as its original, so whatever one would do, the other does. Each sees at the place only that another like it writes there.
The place could let one of them win, by a conditional write. But that would be whichever came first, and the original, which must go on backing up, would lose as often as not.
No rule can prefer the original, since exchanging the two changes nothing that either can observe. A reboot ends the likeness, and begins a branch.

## The last seconds
Take a commit that is acknowledged before the place has it, and destroy every disk at that instant. The place then has the same bytes as if that commit had never been sent.
So either some commits can be lost with the cluster, or each waits for the place. Then every commit would take a bucket's latency, tens of milliseconds, which is most of the limit of 50 ms,
and no database could write while the place is away. Shorter rounds would narrow the loss, at a request for each round and node, and cannot close it.

## The backups of a purged database
A purge that was meant, one of the wrong database, and one with a stolen token are the same request. If the first erased the backups, so would the others, and backups would not guard against
the one command that replicas cannot undo. No state of the place is both restorable and erased. So the backups stay until somebody with access to the place removes them, which a customer's token does not give.
