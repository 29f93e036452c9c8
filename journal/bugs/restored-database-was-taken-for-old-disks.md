# A database that was restored from a former branch was stopped

**Found by.** An independent test, before any release had it.

**How it showed.** A cluster on snapshots lacked a later database, and `fleet restore` from the former branch brought that back. Seconds later it was stopped, as if its disks were old.
The `db rewind --to latest` that the error advised then left out what it had committed meanwhile.

**Cause.** The list still carried the lost tenant. The new one has the same URL and is no rewind of it, which is just how disks from before a rewind look (LIST-5).

**Fix.** The new tenant already notes whose backups it was made from. That now spares it, also while it is being filled, and ends the carried one once it is listed itself (LIST-7).

**Tests.** `a_database_that_old_disks_lack_serves_once_it_is_restored_from_the_former_branch`.

**Cost.** If the new tenant is placed in another cell, the lost one stays carried. A later `fleet restore` then names both, and needs `--partial`.
