# Formats: one number for everything, switched on for the whole fleet at once

**Problem.** Records and messages already began with a version byte, and a newer one was refused. But nothing said when a new build
may *write* the next version, and nothing noticed a change of a record that forgot to raise it. The directory's
records had changed several times under version 1.

## When to write the new one
Weighed on paper.
- *A format that tolerates unknown fields,* such as protobuf. An old node then skips what it does not know, which for a log entry is
  misreading it. And it would replace about three hundred derived types, some on the path of every statement.
- *Each link agrees on the highest that both ends read.* That is enough for a request, but a log entry or a row outlives the link, and
  is later read by a node that was not party to it.
- **Chosen:** *one format in force,* in the directory, raised by an operator once all nodes read it. Until then a node can be put back.

Raising it by itself as soon as the last node restarts would save a command, and would take away the way back just when the new build has had the least testing.

Asking every node and then writing the new number leaves a gap, in which a node can be put back. So nodes first record that they *require*
it. That also gives the data directory and the handshake something to state, before any record is read.

## Noticing a change
A sample of each type, encoded and compared, is the usual way. It needs a list of the types, most of them private, and a variant that has no
sample goes unnoticed. Reading the declarations out of the source needs no list and misses no variant. It cries wolf at a rename, and is blind to
hand-written encodings, so a small real cluster and its backup are pinned too.

## From formats 1 and 2 to 3
**Attacked.** An independent review upgraded real clusters of 371472b and of a753656 that were stopped under load, each by SIGTERM and by `kill -9`. Each had a whole database, a split one, one in mid-split, a suspended one, a retired password and backups.
No acknowledged commit was lost, the split ended, the suspension and the retirement held, and the backups were restored. a753656 refused the upgraded disks and the new backups, and touched only the lock files and `cluster.json` of `rookery local`.
A mixed fleet was refused, with the reason in both sides' logs and in the later build's status. The one fault was [an index that was not found stale](bugs/collation-of-name.md).
