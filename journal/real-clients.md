# What real clients found

**Problem.** The SQL scripts held what we had thought of. Drivers and ORMs had been tried by hand, once.

**What was done.** Each client got a program that uses it as an application would, and SQLAlchemy's and Django's
own suites run from their published sources. Everything runs on PostgreSQL first. Two of my nine programs were
wrong there, and would otherwise have been blamed on Rookery.

| passed, of what PostgreSQL passes | at first | with enums, temporary tables and `inet` | with materialized views |
| --- | --- | --- | --- |
| SQLAlchemy, 1,521 | never got past its fixtures | 164, when it gave up | 1,513 |
| Django's `queries`, 483 | 0 | 482 | 482 |

I expected a long tail of small differences. Instead a few missing features each failed hundreds of tests
through a shared fixture: one `inet` column failed all of `queries`. None of these was on my list:

- Hibernate writes `UPDATE ... FROM` with a join on `ctid`. A row's key now stands in for it.
- asyncpg prepares a statement again after a change of its table only if the error names the C function that
  PostgreSQL raises it in. The error now has that field.
- `pg_dump --format=custom` reads `pg_shseclabel`, which the plain format does not. Only the plain one had been tried.
- On a split tenant, Django's `test_nested_commit_rollback` saw a rolled-back row commit (see [bugs/early.md](bugs/early.md)).

**What is accepted and does nothing.** GIN and BRIN indexes can only make a query faster, and are in most
real dumps. Refusing them fails the restore; building them is a project. They are kept in the schema, and have
no entries. The same goes for storage parameters and operator classes. The rule: only what can change no answer.

**What the suites do not show.** A suite passes if its own assertions hold, and few of them look at
concurrency. A failure counts as refused only if its SQLSTATE is 0A000; any other fails `make suites`.

## Rails and Flyway
Redmine 5.0.4 (Rails 6.1) migrated, dumped and loaded its schema, and loaded its fixtures at the first try. Three things came out only once it and Flyway did some work.

- **Flyway hung,** on a lock of the whole catalog: see [locking-names.md](locking-names.md#asking-pg_class-for-one-name).
- **No user could be made.** Before Rails validates uniqueness without regard to case, it asks `pg_proc` and `pg_cast` whether `lower` takes the column's type. The cast to `oidvector`
  was refused, and `pg_cast` was empty. Mending only the first would have been worse than the error, since Rails would then have compared a `varchar` with its case, in silence.
- **Half of the visits failed** with eight writers: 97 of 200, against 1 on PostgreSQL. Predicting upgrades left 16 and 17 of 100, nearly all of one kind. Each of two transactions adds
  a message, and then stores the count of messages with `UPDATE ... SET n = (SELECT count(*) ...)`. Neither read anything first, so there is no upgrade to predict. A query in that place
  would have overtaken the other's insert, and now a subquery of a write does too. The write's own checks of keys still do not.

That left 2 of 100 on a whole tenant and 1 on a split one, against none on PostgreSQL. All were among the first five visits of a new database, and were readers that had given way and then wrote.
Each is one run, with 8 writers at a round trip of 1 ms. The machine had a load of 80, so the rates (0.78, 0.78 and 0.69 visits a second) say nothing.

## Twenty-two applications
An outside survey of the first release tried 22: 6 worked, 4 in part, and 12 were blocked. It names 16, and **15 of those now work**, whole and split: all but pg-boss.
The other six are not known. In their place I chose Synapse, Miniflux, River, Procrastinate, PgQueuer and Pagila, before running any, for needing the features that the survey counts. Five work.
That makes 20 of this list's 22, and between 15 and 21 of the survey's. Each was one short run of a quick build, on a machine with a load of 100 to 200, and none was run on PostgreSQL beside it.
[compatibility.md](../docs/compatibility.md#clients) says what each did. pretix made 16 checkouts with 4 shoppers. graphile-worker was not put through a failover.

Three failed at first, and two of those only after their migrations, which had been all that was tried of some:

- **Keycloak** lost 7 of its first 8 concurrent sign-ups to 40001. It asks for `email = ? AND realm_id = ?`. Under 64 rows no statistics count, so `(email)` tied with the first part of
  `(realm_id, email_constraint)`, the older won, and each sign-up read all of the realm. A tie now goes to the whole index. None of 24 failed.
- **Tryton** [called a function of an absent extension](bugs/functions-of-absent-extensions.md).
- **Synapse** sets `bytea_output = escape`, and its search needs `ts_headline`. Ours gave PostgreSQL's text for all of 700 random documents, queries and options.

`scripts/clients` had never run the Node libraries on PostgreSQL, since the name of their database had a hyphen.

## Ten tools
A survey found ten tools failing on the catalog. The catalog was then filled in by PostgreSQL's manual, without running them. I expected that to be enough.
**Of the nine that could be run, only sqlx passed.** Each now writes down what it has learnt or generated, and that must equal what it does on PostgreSQL.

| | what stopped it | |
| --- | --- | --- |
| dbt | 40001 when it refreshed a materialized view | It joins `pg_am`, which has a `regproc`. Any table in `FROM` with such a column locked the whole catalog, shown or not. I first blamed the locks on names, and nearly gave the store a way to compare those |
| postgres_fdw | it reads a row's `ctid`, and writes by it | A key does not fit 48 bits, and a hash could find the wrong row. So the transaction numbers the keys that it gives out `FOR UPDATE`, from a random start |
| PostGraphile | each nested query is `ARRAY(SELECT ARRAY[...])::text` | Only that cast is built. No value has two dimensions |
| jOOQ | a function's result had no columns | `information_schema.routines` had its type under the wrong three columns |
| postgres-meta | it turns `pg_rewrite.ev_action` into JSON | That now has the part of the tree which says where each column comes from |
| pgAdmin, psql 18 | `pg_get_ruledef`, `pg_tablespace_size`, `pg_describe_object` | |
| postgres_exporter | no settings, for want of their types and units | Version 0.11 also cannot read a null in `pg_stat_bgwriter`. Those figures stay null, since there is no such writer |
| Airflow | its first migration | **Not mended.** See below |

Airflow's first transaction finds no `alembic_version`, waits while its other connections make all tables, and then writes one of them. It would have to be ordered after one
commit and before a later one that has already been acknowledged. To begin it afresh in silence would serve Airflow, and would give up that reading the catalog is serializable. The second run succeeds.

**DuckDB was not run.** Its extension for PostgreSQL comes from DuckDB's own site, and neither Debian nor conda-forge has it.
jOOQ is 3.19, the last for Java 17. The schema has no extension, since an extension's functions are in `pg_catalog` here, and jOOQ makes no classes for them.

**Counts of scans** are kept by each node, for the scans that it has made, and added up when asked. Kept at the leader, they would have been lost whenever a tenant slept or moved,
and a zero invites someone to drop an index. Storing them would make every query a write. Each scan takes a lock that is shared by a thirty-second of the tenants; its cost was not measured.
