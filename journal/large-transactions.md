# Transactions larger than memory

**Problem.** `pgbench -i -s 100` writes ten million rows in one transaction, and then rewrites them
under a primary key, in under 1 GiB a node. The transaction must read its own writes, roll back to
savepoints, and appear all at once.

**Decision.** Writes lie in layers, one for each savepoint and one for the running statement. Past
8 MiB, layers are *staged* from the bottom up: logged in chunks and applied to a key range that only
that transaction reads. Its commit entry names the runs to publish. The statement's own layer is also
what keeps `UPDATE` and `INSERT ... SELECT` from meeting their own output, with no buffering in SQL.

**Publishing.** At first a run was always copied to its place, so every row was written twice and the
partition applied nothing else meanwhile. The options were:

1. Write straight into an index that the transaction created. SQL would have to say which those are,
   and savepoints and a statement's own reads need exceptions.
2. Build an SST file and ingest it. With the store's own log off, an ingested file is durable before
   the writes that precede it.
3. Let an index that is empty at the commit *adopt* the run, by noting where its rows now are.

We took the third. Nothing above the applier knows of it, and it also covers the common case of a table
that was created in one transaction and loaded in the next. A run for an index that has rows is still
copied, and the tenant's other commits wait for that.

**Measured**, one run each on a machine with a load of 25 to 45, so only roughly: `pgbench -i -s 100`
took 104 s with copying and 68 s with adoption. The peak memory of a node was 233 MB in the second.

How such a transaction was then made quick is in [bulk-loads.md](bulk-loads.md).

**Many layers, and many runs.** A read went through every layer, so with 12,000 open savepoints a statement took 48 ms. Layers that are no longer written
are now sealed and searched as one: 2 ms, up to 32,000. A new key was likewise looked for in the run of each earlier large statement, so a load in batches
was quadratic. A Bloom filter of the staged keys now spares that, and the last of 200 batches takes 60 ms where the first takes 49.
Savepoints whose writes outgrow memory still get a run each.

**Many tables.** Locks became a span at 65,536 on one index, and nothing bounded their sum. A million rows over twenty subtables got 53200 on a node of 512 MiB, and now fit.
Beyond 160,000 in all, an index gets its span sooner, unless it is far lighter than the heaviest: a job that has also touched a thousand customers must not lock them all.
At first (a2ea8f32) the sixteen heaviest were replaced at one go. Each is a pass over all the locks, under the leader's mutex, and with 500 subtables the node lost its leadership.

**Rows that it has inserted and deleted** were copied and merged by every later scan of their range. They are now passed over, while they are in memory and hide no committed row. That is still quadratic, as in PostgreSQL.

**Publishing without a copy, not built.** A run that only adds rows is already a valid *overlay* (`multiraft/src/repartition/fold.rs`), which readers see through, and a leader folds in slices.
The commit would have to say that the run only adds, since an overlay's entry is a patch. And replicas may disagree on what they adopt (APPLY-2), while only the leader's overlays are folded.
