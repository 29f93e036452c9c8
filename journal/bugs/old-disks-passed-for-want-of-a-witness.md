# Old disks passed where the archive had no later commit of their own tenant

**Found by.** Asking where else the check of old disks takes a missing record for proof.

**How it showed.** In two ways. Disks from before a rewind served the former state, without the commits since. Disks from before an idle database's last commit served without that, once all its backups were later.
In both, the next backup then passed for the latest.

**Cause.** A replica is held against the last archived commits of its own partition. After a rewind the commits are another tenant's. And a file was removed once every backup had its commits.

**Fix.** A cell that carries a tenant in [its list](../lists-of-databases.md), and serves another at the same URL which knows nothing of it, stops that one. `latest` then means the carried one, and either rewind ends it.
A partition's last file with commits is not removed.

**Tests.** `disks_from_before_a_rewind_are_stopped_and_latest_has_the_commits_since`, `the_last_commits_stay_as_a_witness_though_every_backup_has_them`.

**Cost.** Up to two minutes of an idle database's log outlast `--keep`. The first check begins with `fleet upgrade`, since the stopped record must name its successor.
