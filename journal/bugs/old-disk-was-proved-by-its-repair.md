# An old disk was proved by its repair

**How it showed.** An independent review copied a disk while it took a snapshot, started the node on that copy later, and killed it within its start. At its next start it was proved current,
[did not wait](../restarting-with-proof.md) for the holder of a commit, and elected the laggard. The commit was lost for good, in two of three tries.

**Cause.** After each write to the log, the machine kept whatever stamp the log then had. The scan at the start repairs a log that is behind its store, before the run has a stamp. So the old disk's own was kept, which says that it is current.
The model and the simulator have their own few lines for what a machine keeps, and so could not show it.

**Fix.** The stamp that a process found is never kept after a write.

**Test.** `an_old_disk_is_not_proved_by_its_repair`.
