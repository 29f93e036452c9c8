# An import missed what a dump leaves unsaid

**Found by.** Independent tests of recovery, of what the documents admit, and of the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| an index by day gave other rows, and a unique one took a twin | rows were written and indexes built under UTC; the source's settings came with the switch | all of it runs under the source's settings (IMPORT-9) |
| replica identities and publications were dropped | they were filtered out of the dump | both are brought. Identities are read from the catalog, as they were before the import |
| a LATIN1 database got other hashes, and its clients other letters | nothing read the encoding | it is a fault; with consent its clients keep their encoding |
| `PG_UNICODE_FAST` became `C.UTF-8` | both order by bytes | a fault without `--locale` |
| a function's own `$user` led to another schema | only the owner's path was respelled | a fault |
| disabled triggers of a foreign key came back on; a subscription was left out | a dump has neither | faults |
| a function or a trigger that uses what Rookery lacks failed only after the switch | a dump has functions before tables | each is tried again once all is there, and a trigger's against its table |
| an orphan failed the import after its switch, for good | keys were first checked then | they are checked after the first comparison too |
| PostgreSQL 18 refused updates of a keyless table with a virtual column | the import gave it `REPLICA IDENTITY FULL` | a fault, before the source is touched |
| searches missed rows whose `tsvector` a trigger keeps | PostgreSQL 18 stems otherwise, and only generated ones were computed anew | a fault |
| an insert into a subtable got no identity | from 17 a subtable shares its table's, and a dump's text is the same | each subtable gets a default |
| a setting in `postgresql.conf` was dropped | without `pg_file_settings` it cannot be seen | the import says that it could not look. That is no fix, and none exists for such a role |

**The attack.** An independent test broke the first form of these fixes three times: a row without a key was sought by a text that the source's settings had changed, a late `pg_catalog` gave an index the tenant's function,
and a publication of all tables refused the update of the import's own. Each is mended. A trigger's body that reaches something unsupported only by the field of a `record` still passes the trial.

**The kind.** The two catalogs [are now compared](import-did-not-compare-the-catalogs.md) before the switch.

**Tests.** `imports::unwritten`. Three that need PostgreSQL 17 or 18 have none in the project, whose tests run 15.

**Cost.** Foreign keys are checked twice.
