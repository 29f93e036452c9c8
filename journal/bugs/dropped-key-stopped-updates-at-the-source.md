# Dropping a key during an import stopped updates at the source

**Found by.** An independent test of imports.

**How it showed.** After `DROP CONSTRAINT` of a primary key, the source refused every UPDATE and DELETE of that table until the import was cancelled.

**Cause.** PostgreSQL refuses them for a published table without a replica identity.

**Fix.** The command looks five times a second, and as it starts, and gives such a table `REPLICA IDENTITY FULL`. While no command runs, nothing can.
That stays open. Two ways to close it were tried on PostgreSQL 15, and two more weighed:

- That identity for every table from the start. An update of a counter beside a document of 64 kB then logs 64,422 bytes in place of 223, and the
  slot keeps them. That could fill the disk of any source, to spare one whose schema changes, which an import forbids.
- Publishing updates only while the command runs. `pgoutput` goes by the publication as it was at each change, so the others were never sent.
- An event trigger needs a superuser.
- `test_decoding` needs no publication, but is optional, and its text is no stable interface. It would replace the whole reader of changes.

**Test.** `a_table_that_loses_its_key_takes_updates_again`.

**Cost.** One more connection to the source.
