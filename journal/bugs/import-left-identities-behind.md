# An import could not restore a replica identity, or gave one that stopped updates

**Found by.** An independent test of the fixes for the import.

**How it showed.** After an identity's index was renamed, `--cancel` and `--detach` failed. A table with a generated key, in a publication with a list
of columns, refused every UPDATE.

**Cause.** The import remembered the index by its name. And no list of columns covers `REPLICA IDENTITY FULL`.

**Fix.** It remembers the index by its oid, and whether the source already published the table. The list of columns is reported as a fault before
anything is changed.

**Test.** `imports::sources::identities_are_restored_whatever_else_the_source_has`. The list of columns needs PostgreSQL 18, and has no test in `make
test`.

**Cost.** None.
