# Purged rows stayed in the files that a damaged node had set aside

**Found by.** Review of what a purge erases.

**How it showed.** A node started over for damage, and a database was purged. Its rows could still be read in `set-aside-1`.

**Cause.** Those files may not open, so one database cannot be taken out. And nothing said when all of them could go.

**Fix.** They go once any database has been purged, their disk has left the roster, every node of the cell is up, and the disk is barred as replaced and nowhere as forgotten (FORMER-1 to 3). Every partition has then gone on by proof, and has three replicas again.
That needs nothing but the identity in the directory, so it holds for those of earlier releases.

If the disk was forgotten, or its identity cannot be read, the files may have the last copy of another database's commits. To remove them could lose those, so they stay, and `fleet status` tells of them.

**Test.** `a_purge_reaches_the_files_of_a_damaged_node_unless_they_may_have_a_last_copy`.

**Cost.** In a fleet that purges, whoever wants to study the damage must copy the files before the rebuild ends. Format 10 has two new requests.
