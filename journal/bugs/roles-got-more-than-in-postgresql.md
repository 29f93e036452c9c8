# Roles got more than PostgreSQL gives them

**Found by.** Independent tests of access and of the change stream.

| how it showed | cause | fix |
| --- | --- | --- |
| `CREATEROLE` set a replication role's password, and read every change | only the attribute itself was guarded | only the owner alters such a role |
| a role replaced the stored setting that its policies go by | a role could store any setting for itself | only the owner stores or resets an application's |
| a role replaced a subtable's trigger, or dropped its column or check; its index on the table was refused | subtables were exempt or checked by accident | `TRIGGER` or ownership is asked of each subtable, and an index asks only of the table |
| `tableoid` told the range of a column that was not granted, and `DELETE ... RETURNING tableoid` took hidden rows | it counted as no column | every hidden column needs `SELECT` on its table, and brings in the policies for it |
| a `REVOKE ... FROM PUBLIC` in a system schema did nothing | those schemas were filtered out | 0A000 |
| `information_schema` listed closed functions and types, and their text | only relations were filtered | they are filtered too |
| a publication went to a role that may not create one | no check | PostgreSQL's check |
| an open reader kept the rows of a replaced view or definer's function, of a table moved to a closed schema, and of a detached subtable | only privileges and policies were compared | those are compared too, and count as narrowing |

**Tests.** `tests/sql/role_limits.slt`, `a_role_keeps_off_what_only_the_owner_gives`, `a_reader_on_an_older_snapshot_loses_what_was_put_out_of_its_reach`.

**Cost.** A role's open reader now gets 40001 when any view that it may read is replaced, even by a wider one. The owner's does not.
