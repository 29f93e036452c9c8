# An import dropped its source's settings and revocations in silence

**How it showed.** With `timezone` set on the source's database, `at::date` changed by a day. A `SECURITY DEFINER` function that was revoked from `PUBLIC` ran for a new role. The import had said nothing.

**Cause.** It dumped with `--no-privileges`, and read settings only to fill materialized views. Rookery had no `ALTER DATABASE ... SET`.

**Fix.** [Databases have settings](../stored-settings.md). The import reads those of the server, the database and its own role, and the privileges of `PUBLIC`, once the source is read-only, and commits them with the switch (IMPORT-8).
They are no part of the schema's fingerprint, so they may change meanwhile. What cannot be brought is a fault, by name, until `--without` gives it up.

Looking for the rest of the kind found four more: `$user` no longer led to the importing role's schema, a revocation from an object's owner was lost, a function or view that acted as a lesser role came to act as the owner,
and under the locale `C`, `citext`, trigrams and text search came to ignore the case of more letters. The first is brought, and the others are faults.

To refuse every setting that Rookery lacks would stop most imports for `log_statement` or the like. So a list says on which ones answers depend.

**Test.** `imports::rules`, `letters_have_the_case_that_they_had_at_the_source`.

**Cost.** Some imports that succeeded are now refused. A source that was read-only by its own setting gives a database that is.
