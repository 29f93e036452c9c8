# A compaction emptied a tenant's share of the cache

**Found by.** The test of the cache's share, which failed now and then.

**How it showed.** A tenant had read its 1,000 rows of 4 kB, and missed 189 of them again after a neighbour's reads. With the test's avoidance of
compactions taken out, it missed all of them in most runs.

**Cause.** Only rows of up to 2 KiB were cached as rows. Larger ones were cached in blocks, which go with their file at every compaction, whoever's
writes cause that. One that ends in the middle of a read loses a part. The test told compactions by the manifest, which is written before the new
files are in use, so it could miss one. That is the likely cause of the 189, which did not come again in 18 runs.

Two other ways were found by reading. Any tenant's erased range voided all cached rows. And a tenant whose statement had waited for 3 s no longer
counted as active, which lifted every limit on its neighbours.

**Fix.** Rows of up to 16 KiB are cached as rows, in shards that are large enough for them. That cache outlasts compactions, and resists a pass over
more than it holds with no help from a clock. An erased range voids only its own partition's rows. A tenant is active while it has work under way.

**Test.** `rows_that_are_in_use_stay_cached_through_a_compaction_and_all_that_a_neighbour_does`.
`a_tenant_that_reads_more_than_the_cache_holds_leaves_its_neighbours_rows_in_it` uses one cluster and avoids no compaction. Its control, that the rows
are lost without fair shares, no longer holds, so `among_neighbours_a_tenant_keeps_only_some_of_what_it_reads` now shows that limit.

**Cost.** A row of 2 to 16 KiB may be cached twice, and is copied once more when it is missed. An open transaction keeps its neighbours within their
shares. Scans and larger rows still read their blocks again after a compaction. Nothing was timed.
