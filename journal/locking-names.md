# Locking names

**The problem.** A statement locked the catalog's entries that its plan used. But a plan also rests on each name that it missed
along the search path, and on its schemas' names, and an error or a description tells as much of the catalog as a row does. `IF EXISTS`
had been mended by hand, statement by statement.

**Options.** They were weighed by the rules, and only the last was built.
1. Check the lookups again whenever the schema has changed, and give 40001. It costs no lock, but aborts transactions that only read.
2. Lock the whole catalog on any miss. Every session with a temporary table or with two schemas on its path would then hold up the
   commit of every change of the schema.
3. Record each lookup where it is made, and lock what it read.

**What was built.** Three functions lead from a name to an entry (`sql/src/catalog/lookup.rs`), and none can be called without saying where
to record it. A hit reads the entry, and a miss the name. A plan keeps its record, so each transaction that runs it takes the same locks. A
statement that fails locks its record and, if the catalog changed meanwhile, tries again. Whatever is left at the end of a request is locked
then, so a new function is covered without remembering to be. The editor's own list of missed names went.

- **A name has no row,** so a reader that gave way cannot compare it. If it has missed a name and then writes, any change of the schema
  since is a 40001. Rows for names would be exact, at two more writes to every partition for each name.
- **A wrong first idea** was that the names are all. `INSERT ... VALUES ('wild')` fails on an enum that it reached by its oid, so the binder
  records those entries too. "Other objects depend on it" comes from going through all entries, and locks the whole catalog.
- **A description** locks like the statement itself. As a mere reader it would give way to a migration, and the write that follows would
  get 40001 where it used to wait.

**Left out.** A constraint's made-up name avoids those of the schema's other tables without locking them. Two tables may share one anyway.

**What it costs.** A transaction on the default path takes one more shared lock, on its schema, and one for each name that it misses.
In a profile of three local nodes under `rookery-bench tpcc run` (75,000 samples, a busy shared machine, SQL built at a low level of
optimisation), the functions that lock the catalog had 0.09% of the samples, and the whole lock table, for rows too, 0.56%. Runs with and without
the new locks, side by side, could not tell them apart: 8.3 and 8.0 ms of CPU a transaction, each varying by over 1.5 ms.

## Asking `pg_class` for one name
**The problem.** Flyway hung for ever at its first migration. On one connection it takes its advisory lock, asks `pg_class` and `pg_namespace` whether its
history table exists, and inserts the row of history. Before it commits that, it commits the migration on a second connection. The question had locked
the whole catalog, so that commit waited for a transaction that waited for the client. No deadlock detector can see that.

**Options.** Only the last was built.
1. Let the catalog be read without a lock, as PostgreSQL does. That gives up serializability with DDL.
2. Give the lock up, and before the commit run the questions again and compare. That covers any query, but it has to keep each with its parameters and
   session, and a change that matters becomes a 40001 where it was a wait.
3. Treat the question as a lookup of that name. But a lookup waits for an uncommitted `ALTER TABLE`, and a query of the catalog never has.
4. A predicate lock on the name, which a change takes only as it commits, just before the head (`sql/src/system/by_name.rs`).

The planner chooses it when a condition fixes `relname` or `nspname`, and no column is read that could change while the name stays. Any other
scan locks the head as before, so a tool that asks `information_schema` in the same way would still wait. A commit pays one more lock for each name that it changes.
`asking_the_catalog_for_one_name_holds_up_no_change_of_others`, and `make clients CLIENTS=flyway`.

## Describing one table
An ORM asks `pg_attribute`, `pg_index` and others about one table as it starts. Each question made the rows of all tables and locked the head,
so it took time by the size of the schema, and two processes that each asked and then created a table aborted each other.
A scan that fixes a relation's name or oid now makes only its rows, and locks its *description*, which a change takes as it commits.
With 50 tables and with 800 a question takes 0.6 and 0.9 ms, and in PostgreSQL 2.2 and 1.9 ms (one run).

A transaction that has asked about a name, and found nothing, still does not see a table that is then made with it. PostgreSQL's does, which is not serializable.
