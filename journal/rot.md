# What a node does about a flipped bit

**Problem.** Both the log and the store have checksums, and damage found at the start already made a new
node of the old. Flipping bits under load (`rookery-bench chaos --faults rotten-log,rotten-store`) showed
what happened later on: a compaction's error stopped the node until someone started it, a statement's error
went to the client again and again, and a block that nobody read stayed bad.

**Options.**
1. Repair only what is damaged. RocksDB does not say whose keys a bad block held, a file serves thousands of
   tenants, and one that cannot be read cannot be compacted away.
2. Treat the disk as lost. That path is short, and every test of an empty disk covers it.

We chose the second, without building the first. Any failed checksum marks the directory, and the process
executes itself again, so whoever watches its id sees nothing. The old files are kept. A statement that
meets the damage gets 40001, since a failover follows.

**The price** is that two bad bits on two nodes are two lost disks. Worse, they would tend to be found
together: rebuilding the first node reads all that the others share with it. So a *scrubber* reads the store
after each start and once a day, at about 12 MiB a second. A hot block that is in the cache is not read
again, so its rot waits for a restart or a compaction.

**The log is not scrubbed.** Entries live for seconds, and recovery checks what it needs. Of the first seven
strikes on either part, four were found and rebuilt, one stopped its node, and two were never read.

**A full or failing disk** is not damage: the node exits, and carries on as itself when it is started with
room. A failed flush is never tried again, because Linux may have dropped the pages.
