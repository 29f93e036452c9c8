# The test of the cache's share missed a compaction

**Seen.** About one run in 25 found all of a modest tenant's rows evicted, with fair shares on.

**Cause.** The test's own. A compaction also takes rows out of the cache, and the test took a round for free of compactions if no file had left the store's folder.
But replaced files are deleted a while after reads have turned to the new ones. A small store that is written is compacted every 20 s, and a round took 10.

**Fix.** It reads the live files from the manifest, and its one round has no waits.

**What failed.** A new tenant for each round on one cluster: the dead blocks of the void round filled the cache, and 3 runs of 30 lost about 80 rows. A new cluster for each round
at once after the load: 58% were void, since a load leaves a compaction due. The round now begins when none is near, and 48 runs of 48 passed on a busy machine.
