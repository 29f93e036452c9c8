# A prepared DELETE removed another row after SET TIME ZONE

**How it showed.** `PREPARE purge AS DELETE ... WHERE at < '2024-05-01'`, a change of zone, and `EXECUTE` deleted a row that PostgreSQL keeps. So did a cursor show other rows, and `'now'` moved.

**Cause.** Sessions share plans, so a literal that depends on the session was bound as a cast, computed for each row.

**Options.** A plan for each zone, or text with the literals respelled, would fill the cache with one plan for each `'now'`. Keeping the first reading for good is wrong the other way: PostgreSQL
reads again after DDL. Comparing the schema with that at `PREPARE`, with no word back to the gateway, goes wrong at the second change of zone.

**Fix.** Such a literal is a hidden parameter, read once as a run begins. The gateway keeps the settings and time of the reading, with a digest of what would make PostgreSQL analyse the statement again.
A leader that finds another digest reads afresh, and says so. A reply can gain no field, so it says so among the changes of settings. Other statements send nothing more.

**Test.** `tests/protocol/literals`, recorded from PostgreSQL 15.
