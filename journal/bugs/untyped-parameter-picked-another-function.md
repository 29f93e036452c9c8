# A parameter without a type picked another function than in PostgreSQL

**Found by.** An independent test of drivers.

**How it showed.** `WHERE date(at) = date($1)` missed the row whose time was given, since the offset was dropped. `$1 LIKE pattern` heeded case though the pattern was a `citext`.

**Cause.** A call with a type's name was a cast of anything unknown, where PostgreSQL has that only for a literal. `citext` was recognized only as the first operand.

**Fix.** Such a parameter of `date` or `timestamp` is a `timestamptz`. An unknown operand before a `citext` is one too. `strpos` and its kin then give 0A000, as they do for two `citext`s.

**The attack.** An independent test showed that stored indexes and views changed their meaning with that. So stored text is bound as before, and a literal there still heeds case.

**Test.** `tests/sql/untyped_arguments.slt`.
