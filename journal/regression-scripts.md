# PostgreSQL's regression scripts

**Problem.** Our own scripts and `make compare` ask only what we thought of. Run from outside, PostgreSQL's suite found `count(o.*)`
wrong over a `LEFT JOIN`, and hundreds of statements that failed as if the client had made a mistake.

**How `make regress` compares.** The suite's expected output is of no use: one refused `CREATE FUNCTION` changes every line after it. So a
running PostgreSQL is the reference, and the two must be kept in one state. Rookery is asked first. What it refuses never reaches PostgreSQL,
and what it fails at is rolled back there. In a block each statement gets a savepoint, where failing both blocks would have lost the rest of
each. Only a statement that Rookery wrongly accepts outside a block cannot be undone. The price is that a quarter of all statements fail
on both sides, mostly for want of something refused earlier. They are counted apart from the same answers, since they prove little.

**Counts,** of 39,479 statements in 198 scripts. "Before" is db42727, which has e1f23b6's SQL, with a superuser as PostgreSQL's user and only
`EXPLAIN` listed as known. Since then that user is a plain owner, as a tenant's is.

| | same answer | same error | 0A000 | two errors | known | other answer | accepted | other code |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before, whole | 16,210 | 10,635 | 9,796 | 825 | 528 | 391 | 139 | 955 |
| after, whole | 16,680 | 10,942 | 10,921 | 122 | 814 | 0 | 0 | 0 |
| after, split | 16,657 | 10,942 | 10,921 | 122 | 837 | 0 | 0 | 0 |

So of the 1,485 that were wrong, about 300 were not mended but listed, and [compatibility.md](../docs/compatibility.md) says why. The 814 are 515
plans, 83 definitions in other words, 40 that depend on the order of rows, 35 of storage, and twelve smaller kinds. The split tenant's
known ones vary by twenty or so from run to run, with the order of rows and the load, and two runs each met aggregates without `ORDER BY` that
were not yet listed: the row above counts the last three of those as known. Both shapes took three minutes on a machine with a load of 65.

**A missing side's row** needs something that is NULL only then. A marker computed on every nullable side would have put a stage between the
join and the table's indexes, in every outer join. A table's key serves instead, and costs nothing unless it is read. Only views, subqueries
and functions get a marker. The guess that a join's alias should get one too was wrong: PostgreSQL gives a row of NULLs there.

**What failed.** A recursion may not mention itself under an outer join. The first check looked at which slots that side reads, and so also refused
a `WITH` query that stands in for the recursion, which is the usual way round the rule. No script has that. It now counts mentions in the text.
`ctid = '(0,1)'` was refused in the binder and still ran, because the gateway had lifted the literal into a parameter.

**The scripts show one example of a kind.** Some 450 statements written around their findings showed more: a function's name stood for a row and not for
its value, a view did not hold on to the sequence in its `nextval`, a temporary table could be moved into `public`, and `work_mem` took any text.
About 50 of those were still accepted where PostgreSQL refuses, mostly checks of DDL and cursors that change no answer. Privileges, columns' options, operator classes,
`LOCK` and `CLUSTER ON` are checked now (the end of `schema_checks.slt`). Still accepted are, among others, misplaced `UNLOGGED`, contradictory options of a cursor or
a constraint, settings out of their range, and changing a table under one's own open cursor.
`ntile` still differs when its first row's argument is NULL.

**Not done.** The catalog's stored rows have no room for a view's defaults, or for `UNLOGGED` and `REPLICA IDENTITY`, without a new kind of entry. The first
is refused, and the others stay accepted and forgotten, since dumps have them. On a split tenant a correlated subquery pays a round trip for each row:
10,000 lookups took 2.9 s against 0.14 s whole, on the busy machine.

## The scripts of functions, triggers, search, roles, collations, domains and ranges
The goal was PostgreSQL's outcome for 90% of their statements. **It is 87.1%,** whole and split: 6,978 of 8,016, up from 85.5% by `datetime()` in JSON paths, `ts_headline` and the fields of anonymous rows.
The scripts are `async`, `bit`, `collate`, `create_function_sql`, `create_procedure`, `create_role`, `domain`, `jsonb_jsonpath`, `jsonpath`, `plpgsql`, `polymorphism`, `privileges`, `rangefuncs`, `rangetypes`,
`rowsecurity`, `rowtypes`, `triggers`, `tsearch` and `tstypes`. The same error counts as the same outcome, also where it follows from an earlier refusal. Over all 198 scripts it is 79.3%.

Of the rest, 843 get 0A000, 178 are known differences, and 17 fail with another code than PostgreSQL's. The goal needs 237 more. The largest refusals all need a new format: partitioned tables (105),
aggregates of one's own (73), `numrange` and multiranges (about 90), and triggers on views (25). Then come `anyrange` and its kin (46), domains in other places (29) and `ts_rewrite` (29).

No answer differed that is not listed. One statement failed the split run in two of three: an index's predicate calls `txid_current()`, which gets 0A000 if it must wait for another partition.
The failed `CREATE INDEX CONCURRENTLY` leaves its index, so the script's `DROP INDEX` then succeeds here alone.

## The scripts of 15.20
One run of all scripts on a whole tenant, on a quick build, had 185 differences in 41,138 statements that `known.txt` did not list: 33 other answers, 128 successes where PostgreSQL refuses, and 24 errors.
The 17 scripts of partitioning were also run split, and each of their differences is now mended or in the manual. Others that the manual already described were listed.

`make regress` still fails on the rest, most of which are of scripts that are new in that version. `rowtypes_alter`, `attribute_version` and `alter_column_type` keep a row while its type changes,
which PostgreSQL now refuses with 22P07. Here a value names no version of its type. In the cases that were tried by hand it was shown as it was, cast, or refused, and never stored under the wrong type.
Also left are a default that casts to a type without `USAGE`, `has_table_privilege` on `pg_authid`, and `pg_relation_is_updatable` of some views.
