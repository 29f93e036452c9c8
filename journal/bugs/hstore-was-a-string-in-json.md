# `to_json` gave an `hstore` as a string

**Found by.** An independent test of drivers.

**How it showed.** An audit trigger's `to_jsonb(new)` stored the text of the `hstore`, where PostgreSQL stores an object.

**Cause.** PostgreSQL uses a type's cast to `json` if it has one. Ours knew only the built-in kinds.

**Fix.** An `hstore` becomes an object, and so cannot be a key. Documents that were stored earlier keep their strings.

**Test.** `tests/sql/extensions.slt`.

**Cost.** None.
