# An enum that a restore had to keep was lost by the next one, with its columns

**How it showed.** A [temporary enum in a primary key](temporary-enum-in-a-key.md) could not be dropped at a restore, because the table had an invalid index. Clients of the restored database went on writing
to its columns, and could make new ones. A backup of that database, restored, lacked those columns.

**Cause.** The enum stayed in its schema `pg_temp_restored_OID`, which no session's end would ever drop, but which a backup took for a session's.

**Fix.** If `DISCARD TEMP` fails for good, the restore renames the schema to a free one of `restored_1`, `restored_2` and so on, before anyone is let in (`backend/src/leftovers.rs`).
It is then an ordinary schema, for `pg_dump` too, and a late order to discard finds nothing. The restore does not end until the schema is either dropped or renamed.

**Test.** `temporary::a_backup_restores_though_a_temporary_type_cannot_be_dropped` now backs the copy up and restores that, whole and split.

**Cost.** One more change of the catalog, in such a restore alone. No format changes.

The end of the session still fails in the original, which stays a [known issue](../../tests/known-issues/sessions/temporary_enum_stays_if_its_table_cannot_be_rewritten.py). A rewrite cannot just pass over
an invalid index: a `CREATE INDEX CONCURRENTLY` may still be filling it, from a place among the old row keys, and would then make an incomplete index valid.

**Attacked.** An independent review restored whole and split databases on real processes. One had five sessions' enums, four of them stuck, in plain, array and generated keys, with `restored_1` and `restored_3` taken.
No temporary table, view, sequence or other enum came along. The copy's `pg_dump` loaded into PostgreSQL and Rookery, and a restore of its backup dumped the same. A full database was restored too.
With 18 stuck enums among 24, a node was killed during each of 16 restores: the copy's leader where it had one, at moments that were spread over the restore and not aimed between two steps.
All ended with 18 ordinary schemas and no temporary one. In the seven whose tables were checked, each had its rows and columns. The changed test checks all that it did before.
The warning named only the last of several schemas, and now names all that one try renames. That was checked by hand and has no test, since a try that is cut short warns of none.
