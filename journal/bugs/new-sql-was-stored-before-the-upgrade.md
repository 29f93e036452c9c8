# SQL that only the new release read was stored before the upgrade

**Found by.** An independent test of upgrades.

**How it showed.** In a rolling upgrade from format 4, a new node accepted a column of a range type. At an old leader every statement in that database then got XX001. A view, default, check or index with a new function, encoding, system table or field of a row stopped writes and `pg_dump` there.

**Cause.** The gates listed what was new, and the lists were incomplete.

**Fix.** The lists now say what the earlier release knows. `Type::first_format` is an exhaustive match, and is also asked about each column that a change adds. Before format 7, a text is stored only if all its nodes and functions are in `ddl/earlier_release.rs`, and if it reads no system table and no field of a row.

**Test.** `what_the_earlier_release_may_not_read_is_refused_until_the_upgrade`.

**Cost.** During such an upgrade, a few definitions that the earlier release could read are refused too, such as a view of `pg_class`. An upgrade from format 7 refuses none.
