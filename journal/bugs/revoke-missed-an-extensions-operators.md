# REVOKE missed the operators of an extension

**Found by.** An independent test of roles.

**How it showed.** After `REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA`, any role could still use `<->`, or compare `citext`.

**Cause.** PostgreSQL has a function behind each operator. `pg_proc` lacked those, so they had no privileges.

**Fix.** From format 10 it lists them under PostgreSQL's names. An operator needs `EXECUTE` on its function, and a dump carries the grants. An earlier revocation did not name them, and must be repeated.

**Test.** `tests/sql/rookery/extension_privileges.slt`, and `a_dump_has_the_privileges_on_the_functions_of_extensions`.

**Cost.** Until `fleet upgrade`, that revocation gets 0A000 in a schema with `citext`, `hstore` or `pg_trgm`.

**What is left.** A table's checks, domains, generated columns and indexes still call such a function for any role. To ask for the privilege whenever their columns are written was tried, and undone:
it refused what PostgreSQL allows, such as a row outside a partial index. It would have to be asked for where each call is made.
