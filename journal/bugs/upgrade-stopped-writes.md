# After the upgrade, no write to a table with a unique expression succeeded

**Found by.** An independent test of the rolling upgrade.

**How it showed.** With `UNIQUE (lower(email))`, a million rows and a `statement_timeout` of 1 s, every write failed from `fleet upgrade` on.

**Cause.** The fix for [indexes that were left wrong](earlier-releases-left-wrong-indexes.md) had the first write build every such index again. The
timeout rolled that back, and the next write started over.

**Fix.** Only an index on which a setting or a tenant's function may bear is built at once. Any other is verified in the background, as a plain one
is.

**Test.** `stale_indexes::no_write_waits_for_the_build_of_an_old_index_that_nothing_speaks_against`.

**Cost.** An index that was spoiled by an overload that has since been dropped can let one more duplicate in before it is reported. Other unique
expressions, and deferrable exclusion constraints, are still built by the first write.
