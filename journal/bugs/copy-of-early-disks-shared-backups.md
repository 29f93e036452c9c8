# A test bed on snapshots of disks of format 1 or 2 removed its original's backups

**How it showed.** By reading, and then on real processes. An upgrade is tried out on snapshots of the volumes, in a network with the same addresses. The test bed wrote into its original's series, and its `--keep` removed the original's backups.

**Cause.** Those formats kept no [record of sites](copy-removes-its-originals-backups.md). Without one, a cell counted as the original unless its disks showed otherwise, and a snapshot shows nothing.

**Fix.** A cell with no record, and with a disk that was made in one of those formats, begins a branch.

**Test.** `disks_from_before_sites_were_recorded_may_be_copies_though_nothing_shows_it`.

**Cost.** The real upgrade looks the same, so it begins a branch too, once: every database is copied anew, and the earlier backups stay until `fleet backups --adopt`. A message has a new field. Not measured.

**Attacked.** An independent review upgraded real clusters from 371472b and a753656 that had backups. Each began one branch, and no second at a restart, restored its own latest, and heeded `--keep` in full after `--adopt`. Until then another cluster
is refused "the latest", which f7406d8 did not do. The steps of an upgrade did not mention `--adopt`, and `fleet backups` blamed a move or a reboot. Both are mended.
