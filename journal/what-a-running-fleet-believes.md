# What a running fleet believes of its place, and a consumer of its position

Three faults had one shape: something from outside was taken for a part of the present history. Nothing here was measured. The choices are by what each way can prove.

## Lists
A directory on old disks follows the archive's list, so whoever could write a list ran the fleet.

- **Refusing plain files where there is a key** helps only those who encrypt, and files from before the key must stay readable.
- **Naming the cluster in the list** stops an accident, and nobody who means it.
- **A signature by the cluster's secret** was chosen. Every node has that already, and it can be replaced. A new cluster need not have it, so `fleet restore` checks none: there the operator names the place.

Lists of earlier releases have none. Never following those would let old disks revive tokens in the very hours of an upgrade. So a directory follows one until it has saved a signed list, and only if it shares a database or a token with it.

A snapshot from before a new secret could then verify no list, and took itself for current.

- **An alert, and keeping the list until the secret is back,** leaves revoked tokens working meanwhile.
- **Shutting all out for a list that cannot be verified** lets any planted file stop the fleet.
- **A key that outlasts secrets** would leave the fleet to whoever has once stolen one.
- **Signing by the former secrets too** was chosen. Each snapshot finds the signature that it knows. A directory believes only its present secrets, and the one that it last signed by.

## The other files
The logs stop a database that lacks them, and a restore gives what they and the manifests say.

- **Signing by the secret** makes a week of files unreadable when that is replaced. Believing former secrets is no better than one lasting key, so the fleet has one, as a record.
- **Signing a file as a whole** fails in a drill, whose cluster sorts the original's files and has no key. Without that sorting, each database's restore reads every unsorted head. So each item of a head is signed.
- **Believing unsigned files by their time or format** believes a forger, who chooses both. **Believing none** loses the moments from before the upgrade, and the witness of each idle database.
  **Writing them all again** copies the whole place. So each folder gets one signed voucher, and the record says when all have one.
  A voucher has only the names of logs, which hold 64 bits of their heads' checksums. Reading millions of heads for the rest was not thought worth it.
- **A list that names format 16** kept an earlier release's drill from sorting the signatures away. But a snapshot that came back with that release could not follow it, and revived tokens. It was taken back.
- **A public key in the list** would let a new cluster verify too. But whoever can plant a file can plant that list. So a file only names its archive, which stops accidents.

## A backup before the first commit
A rewound state is a new tenant, whose log means nothing without a backup.

- **A reference to the rewind's source** costs nothing at the time. But a restore would lay two tenants' logs over one backup, across two layouts, and retention would have to keep the chain.
- **A backup in the database's own folder** passes for the latest while the former state still serves, and for good if the rewind is called off. It would also date the rewind too early.
- **A stopgap under `NAME.rewinding`** was chosen. Only `latest` looks there, and only for a state that has no other backup. It costs a second backup.

A place that fails does not hold a restore up. Nothing is promised of such a place, and the rows may be needed at once.

## Positions that are given twice
- **Positions that leap at each term** cannot be given twice, but their difference would no longer be a lag in bytes.
- **Asking whether a position ends a transaction** fails when transactions have one size.
- **Counting salvages** needs no format, since a checkpoint has each log's index. It does not see old disks. It was kept for `fleet forget`.
- **Recording what a slot has sent, before it is sent,** was chosen for old disks. The record goes back with them, and the consumer's position does not.

A position beyond the record may also be a consumer's own choice: Debezium goes on from `pg_current_wal_lsn()` after a new snapshot. So it is taken in the term of the record, and if this leader gave it out.
Otherwise the slot is only in doubt, and keeps its backlog.

An independent test found two holes in those exceptions. A subscriber that retried was sooner or later told its own old position, so neither exception now ends a doubt.
And a slot that was made again on old disks had a record of the present term, so a new slot's is now of the first.
A third was found by reading: [a monitor is told every position](bugs/stale-position-passed-for-one-just-told.md), so now only a transaction block of the consumer's role counts.
Dropping the exception would refuse Debezium's first start on a slot that was made beforehand, in any database that has had a second leader. A consumer gives nothing but the number, so no rule can do both.
