# Dropping a key during an import stopped updates at the source

**Found by.** An independent test of imports.

**How it showed.** After `DROP CONSTRAINT` of a primary key, the source refused every UPDATE and DELETE of that table until the import was cancelled.

**Cause.** PostgreSQL refuses them for a published table without a replica identity.

**Fix.** The command looks five times a second, and as it starts, and gives such a table `REPLICA IDENTITY FULL`. While no command runs, nothing can.
That identity for every table from the start would close that, but locks each of them twice and multiplies the log of every import, and an event
trigger needs a superuser.

**Test.** `a_table_that_loses_its_key_takes_updates_again`.

**Cost.** One more connection to the source.
