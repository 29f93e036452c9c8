# The catalog, and constraints in bounded memory

These were decided by reasoning about the rules, not by measuring rivals. Figures are at the end.

## One entry for a table, and one head for the schema
A statement must not run on a plan that a concurrent `ALTER` has made false, and must not pay for
that on every row. A table with its columns, indexes and constraints is one row of the catalog, so
a transaction takes one read lock for each table, once, and then compares one version number.

Every DDL statement locks one more row, the head. That costs concurrency: two transactions cannot
change the schema at once, even of different tables, and one that waits for a table holds up the
others. It buys a private catalog that cannot go stale, so DDL is a plain edit of a copy, and what
to lock, write and discard is a comparison of two catalogs. The other choice, a lock on each name
and each dependency as PostgreSQL has, needs every statement to get its locks right by hand.

A foreign key's check reads the parent's index but does not lock the parent's entry. Instead DDL
that moves a table's rows also locks its neighbours. That puts the cost on the rare side.

## Stored expressions are text
Bound expressions hold function pointers and would tie the disk format to the binder. Parse trees
tie it to one version of the grammar. Text does neither, but must survive renames:
- a table's formulas are rewritten when a column is renamed, at the places that the parser reports;
- a view keeps the names that its sources had, and is bound against a catalog in which they still
  have them. Rewriting a view's text would need the binder to report every use of every name. The
  price is that the text of a view, when shown, has the old names.

## Checks that wait for the end of a statement
A foreign key is checked when the statement ends, and a statement can write ten million rows.
- Queueing every row, as PostgreSQL does, is memory for each row.
- Keeping a bounded list and checking the whole constraint again when it overflows is bounded, but
  cannot do `ON UPDATE CASCADE`, which needs each pair of keys, and is wrong for `NOT VALID`.
- Chosen: a child that finds its parent at once is done, since whoever removes the parent later
  leaves a check of their own. What remains goes in a queue that overflows into the transaction
  itself, as scratch rows. The transaction can already spill and roll back, so this adds neither.

## Probing for ON CONFLICT
Reading the key with the insert's lock makes `DO NOTHING` on an existing row block all its readers
and children. Reading it with a read lock makes two upserts of a new key deadlock when both upgrade.
The probe write-locks column 0, which no table has: probes queue behind each other and nobody else
waits. Two `DO NOTHING` of one existing key do wait for each other, which in PostgreSQL they do not.

## ADD PRIMARY KEY
Rows are kept by their key, so this copies the table. A duplicate could be found by a read of the
new index for each row, which by then is mostly spilled. But the index starts empty, so a key that
is greater than every earlier one needs no read, and tables are usually loaded in key order.

## Wrong guesses, found by running the same scripts on PostgreSQL
- Text alone does not keep an expression's meaning. `'2020-01-01'` as a `timestamptz` was read in
  the zone of whoever used the table, so a default and a check changed with the session, and a
  partial index on it was refused as not immutable. The binder now reports such literals, and DDL
  respells them with their zone. A sequence's name becomes its oid in the same pass.
- A writing `WITH` that nothing reads ran before its statement. PostgreSQL calls the order
  unspecified but runs it after, which shows in row counts and unique violations. Now so do we.
- An update that named a key column took the whole row, existence too, so `SET id = excluded.id`
  waited for every open insert of a child. It now takes the existence only if the key does change.
  This one was found by reading, and is the one lock that a write upgrades.

## Figures
Three local nodes on a 32-core machine that was busy with other work (load average 33 to 45), one run:
`pgbench -i -s 100` took 104 s (56 s to copy, 48 s to add the keys), and the nodes' peak resident
memory went from 32 MB to 393, 460 and 579 MB. In a profile of the leader at scale 20, RocksDB's
flushes and compactions were 56% of the samples, and no function of the SQL crate was in the top 50.
