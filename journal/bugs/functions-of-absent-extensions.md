# The catalog listed the functions of extensions that were not installed

**How it showed.** Tryton migrated, and then its search for a party by name got 42883. It asks `pg_proc` for `unaccent`, and calls that if it is there.

**Cause.** An extension's functions are entries of the one registry, and only the binder hid them.

**Fix.** `pg_proc` and `regproc` hide them too. Once installed, they are still shown in `pg_catalog`, and not in the extension's schema.

**Test.** The end of `tests/sql/application_needs.slt`.
