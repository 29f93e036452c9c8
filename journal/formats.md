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

## Aliases, tuples, and the first upgrade that rolls
The pin read declarations that derive `Serialize`. With `type Told` changed to another shape it still passed, and a tuple that was encoded where it was used had no declaration at all.

- **Aliases** are now followed from the pinned types: those of the same file, and those that the file imports. Pinning all 170 or so would have cost a format for every change to a function type.
- **Tuples.** Naming each was the plan. But most are the replies of generic calls, such as `ask::<Result<Vec<(String, Totals)>>>`, which no reading of the source finds, and nothing would stop the next one.
  So `format::decode` mentions its type's name in the message that it logs, and the test reads those names from the binary: about 200 types, with aliases resolved. It is a set, so a change from one decoded type
  to another that is decoded elsewhere goes unseen.
- **Growth.** A pin says that a shape changed, and not whether an older build can still read it. A second test holds that every shape of format 4 is still there, or is the start of a longer enum.
  It needed four exceptions, three of them types that are only JSON, and learned that borrowing changes no byte.

`make upgrade` used a made-up format and had no faults. It now starts from the binary of 686a2d9a. Its first run on format 5 found that `db drop` said "dropped" when the one address had led it to
an old node, which erased at once. The command now asks first for the list of dropped databases, which no node gives until the upgrade.
