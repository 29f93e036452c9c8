# A stranger's list replaced a running fleet's tokens

**Found by.** An independent test.

**How it showed.** One plain file was copied into the archive's folder of lists. After the next election, another cluster's token ran the fleet, and read an encrypted backup.

**Cause.** A directory took any list with a higher serial for proof that it was on old disks, and followed it.

**Fix.** Lists are signed with the cluster's secret, over their cluster, branch, cell and version (SIGN-1 to 3). Earlier builds pass over the signature.

**Test.** `a_directory_follows_no_list_that_another_cluster_has_written`.

**Cost.** 32 bytes a list. In a mixed fleet, old disks do not follow a list that 0.3.0 wrote after this build had led the directory.
