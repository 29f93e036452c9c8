# The last commits before a rewind or a drop could not be restored at once

A test wrote 30 rows, rewound or dropped the database, and asked for the moment just before. That was refused, and the moment offered instead lacked the last rows.

A restore has a live tenant's leaders upload what they still hold, and vouch that there is no more. It did so only for the tenant that has the name now. For a dropped one it relied on a task that the drop
had started, and did not wait for it. It now asks whichever tenant the moment belongs to, dropped or not. That answer counts only up to the drop, or it would give the former state for moments after a rewind.

With that, a restore still failed in half of the runs, with "the archive is behind". A rewind publishes the new record under the name, and then the former one as dropped. But the feed keeps only each name's
latest record, and the first backup changes that at once. So a mirror could get the two the other way round, and on replacing the name's record it forgot partitions that were the dropped one's by then.
That node archived nothing more of them. A mirror now forgets only what still belongs to that name.

Reading found two more of the kind:
- A purge erased the replicas before they had uploaded, so those commits never arrived. It now waits for them, for at most 3 s.
- A rewound database's first backup served every moment since the last write of the restore. Until the switch, which a failover can delay, clients were still committing to the former state.
  It now serves only from when it was taken.
