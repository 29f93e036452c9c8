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
- On a split tenant, Django's `test_nested_commit_rollback` saw a rolled-back row commit (see `bugs.md`).

**What is accepted and does nothing.** GIN and BRIN indexes can only make a query faster, and are in most
real dumps. Refusing them fails the restore; building them is a project. They are kept in the schema, and have
no entries. The same goes for storage parameters and operator classes. The rule: only what can change no answer.

**What the suites do not show.** A suite passes if its own assertions hold, and few of them look at
concurrency. A failure counts as refused only if its SQLSTATE is 0A000; any other fails `make suites`.
