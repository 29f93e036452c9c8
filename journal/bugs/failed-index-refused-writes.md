# An index whose concurrent build had failed refused writes

**How it showed.** After `CREATE UNIQUE INDEX CONCURRENTLY` met duplicates, an `INSERT` of other duplicates, `ADD PRIMARY KEY` and `REINDEX TABLE CONCURRENTLY` got 23505. PostgreSQL accepts them.

**Cause.** An index had one flag where PostgreSQL has "valid" and "ready". Writers keep an index up from its first step, and nothing told them that the build was over.

**Fix.** When a step fails on a row, the gateway sends one more, which abandons the index: its entries are discarded and writers ignore it. The statements that rebuild every index in PostgreSQL revive it.
After a cancel or an outage it stays as it was, since the client would have to wait for one more lock. `LIKE ... INCLUDING INDEXES` had copied an index's invalidity too.

Two other ways were considered and not built. A first pass without writers, as in PostgreSQL, reads the table twice for every index. Writers that never fail on an invalid index would have to leave a mark for the build to find.

A table's stored record cannot gain fields, so in format 5 it may be followed by a list of extensions. A table without any keeps its old bytes, which is what an older node reads during an upgrade.

**Test.** `invalid_indexes.slt`, which also runs on PostgreSQL, and `a_table_is_in_format_5_only_while_it_needs_that`.
