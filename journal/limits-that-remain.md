# Limits that remain, and why

The list of promises at 371472b ends with [limits that take a promise back](promises-at-371472b.md#limits-that-take-back-a-promise). This says what became of T4 to T7 and T9.

**T4.** The audit log [is flushed and copied](bugs/audit-log-was-not-flushed.md), and that entry says why up to half a minute of usage can still go uncounted.

**T5.** A node that restarts while another is away waits, since [its disk may be old](old-disks.md). Lists and customers' creations [need every cell](bugs/lost-cell-stops-the-fleet.md) until an operator gives it up,
which now works for [the first too](bugs/lost-root-had-no-successor.md). Cells [find each other again](bugs/cells-without-contacts.md).

A dead zone's replicas are rebuilt in another zone that has none of that partition's, without a command. If there is no such zone, they wait for `fleet forget`. A silent zone cannot be told from one that is cut off, and will be back.
Rebuilding would put two of three replicas in one zone, so that a commit could be acknowledged there alone, and be lost with it. Until then the two that are left both have every commit, and the partition serves.

**T6.** A name that a statement misses [is locked](locking-names.md), also if the statement fails. Sizes and row counts in the catalog are figures about storage, as in PostgreSQL, where they are outside any snapshot too.
To make them serializable, reading one would have to lock its whole table. Every monitoring query, and `\dt+`, would then wait for all writers, or abort them. `count(*)` is serializable.

**T7** has [an entry of its own](errors-that-are-not-40001.md).

**T9.** A writer that outlasts eight fences gets 40001, which is true and can be retried. A split [must end](moving-rows.md), and cannot while a writer holds locks under the old layout, so one of the two has to give way.
Readers [are no longer aborted](bugs/slow-readers-were-aborted-in-the-end.md). The wait of 90 s on a starved machine is [still open](bugs/early.md#still-open).
