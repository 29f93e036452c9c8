# Removing a former key stopped backups and the archive

**Found by.** A reading of what the manual admits.

**How it showed.** Every backup, every list of databases and, after a restart, the archive failed with the former key's id. The manual said so.

**Cause.** Each of them first reads its predecessor, and a missing key counted as a place that does not answer.

**Fix.** On a node that has other keys, such a file keeps nothing new from being written (KEY-1 to 3). A database that needed it is backed up anew, and the list is written again as soon as the first key changes.
The file is not taken for damaged, so all of it restores once the key is back.

**Test.** `backups_and_the_archive_go_on_when_a_former_key_is_removed`.

**Cost.** Files under a removed key are no witness against old disks. A cell reads the head of its list every ten seconds.
