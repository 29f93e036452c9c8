# The guard kept the log's files, and purged rows in them

**Found by.** An independent test.

**How it showed.** With names, the rows of a purged database could be read from deleted files that `rookery guard` had open, and their room was never given back.

**Cause.** raft-engine opens its files without `O_CLOEXEC`, so every child inherited them. So did the node itself when it started over.

**Fix.** The guard and the cutter first close whatever they have inherited, and a node that starts over marks all of it to be closed.

**Test.** `the_guard_has_no_file_of_its_node`.

**Cost.** None.
