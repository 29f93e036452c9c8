# A snapshot across partitions, with no clock

**Problem.** A long reader must not hold writers up, and must not be aborted either. Within one
partition it keeps a view. Across several, views taken one after another can show half a commit, or a
commit without one that it depended on.

**Options.** Stored versions with a sequencer for each tenant would make snapshots free, and put a
round trip to one node into every commit of a split tenant. Gates cost a commit one look at a flag,
and cost each snapshot a pause of the tenant's writers for about one commit. Only gates were built.

**Decision.** Gates, and a snapshot only when a writer has actually waited for the reader, or the
reader has waited 100 ms for a writer. Most readers finish under their locks and pause nobody.

**One order is easy to get wrong.** A partition that a transaction only read proves that its locks
still stand *after* the transaction has passed the gate. The other way round, that partition could fail
over in between; a writer there overwrites what was read, and commits; a snapshot then holds the writer
and not the transaction that came before it.

**Gates reopen by themselves,** at first after 200 ms, and [later](bugs/reader-gave-way-for-ever.md) if commits prove slower than that.

**The price.** A snapshot needs every partition of the tenant. If one is down, a reader that is asked
to give way gets 40001 instead.

**A read-only scan of a whole large table takes its snapshot first.** Its range locks would be in a writer's
way at once, and that writer would wait 5 ms, then for the scan's present call, and only then for the gates.
With `--disk fsync=2ms`, a writer that met an idle or a running reader waited 9 to 16 ms on four partitions,
and 12 to 16 ms on one (24 trials each). The gates must first empty, so with commits in flight on a slower
disk the wait is longer, by up to two flushes.
