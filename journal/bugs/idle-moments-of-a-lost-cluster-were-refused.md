# After `fleet restore`, a moment beyond an idle database's last commit was refused

**Found by.** An independent test of backups.

**How it showed.** "The archive does not reach that far", of a moment at which the old cluster had been well.

**Cause.** An archive that ends looked the same whether its database was idle or its place was away.

**Fix.** Each cell [attests](../what-a-restore-can-know.md) where the logs of its resting databases end. That needs format 10. The last 20 s or so of
a lost cluster stay unknown.

**Test.** `a_lost_cluster_has_its_idle_moments_but_not_those_at_which_its_place_was_away`.

**Cost.** Each cell reads and writes one file every nine seconds, of about 20 bytes for each database.
