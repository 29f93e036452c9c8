# A long name in a string was not found

**How it showed.** `to_regclass` gave NULL for the name that its table had been created with.

**Cause.** The parser cuts identifiers to 63 bytes, and names in strings were not cut.

**Fix.** They are, in `regclass` and its kin and in `search_path`.

**Test.** `tests/sql/search_path.slt`.

**Cost.** None.
