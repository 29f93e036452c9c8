# The owner's own schema was not on the default search path

**Found by.** An independent test.

**How it showed.** After `CREATE SCHEMA AUTHORIZATION CURRENT_USER`, tables were still made and found in `public`.

**Cause.** `$user` was left out for the owner, since a lookup of a missing name costs every transaction a lock on it.

**Fix.** The path has that schema once it exists. Whoever creates it holds `public`, which the transactions that missed it have locked.

**Test.** `the_default_search_path_begins_with_the_owners_schema_once_there_is_one`.

**Cost.** A comparison of pointers for each statement. A database that has such a schema now finds its objects first, as PostgreSQL does.
