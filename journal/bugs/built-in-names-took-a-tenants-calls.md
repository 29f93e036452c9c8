# Newer built-in names took a tenant's calls

**Found by.** Independent tests of the upgrade, of newer SQL and of shops.

**How it showed.** `DELETE ... WHERE json_exists(years, '2024')` ignored the tenant's own `json_exists`. Calls of an own `to_bin`, `random` or `date_add` reached the built-in one,
and `uuidv7()` became ambiguous. A domain named `vector` got 0A000. A search path with `pg_catalog` last had no effect on functions and types.

**Cause.** The newer signatures competed with the tenant's unless their types were just the same. The grammar makes syntax of SQL/JSON, and nobody looked for a function.
Four places each decided for themselves whether a type's name is built in, and none looked at the path.

**Fix.** A newer function is tried only after 42883. SQL/JSON without its clauses is first tried as a call (`bind/own_names.rs`). `Names::built_in_type` alone says
whether a type is built in, and both it and the choice of a function follow the path. Stored SQL keeps the meaning with which it was stored.

**Test.** `tests/sql/own_names.slt`.
