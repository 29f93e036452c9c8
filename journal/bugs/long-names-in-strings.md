# A long name in a string was not found

**How it showed.** `to_regclass` gave NULL for the name that its table had been created with.

**Cause.** The parser cuts identifiers to 63 bytes, and names in strings were not cut.

**Fix.** They are, in `regclass` and its kin and in `search_path`.

**Test.** `tests/sql/search_path.slt`.

**Cost.** None.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, `nextval`, `regclass`, `to_regtype` and `pg_get_serial_sequence`, with a
name cut within a character. No difference.
