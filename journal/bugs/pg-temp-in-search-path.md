# With pg_temp first in search_path, a new table was permanent

**How it showed.** Other sessions saw the table, and it outlived its own.

**Cause.** The name was passed over in choosing where to create, and a session was given a temporary schema only by a statement that said so itself.

**Fix.** The gateway also names one when the path begins with `pg_temp`, and objects are created there. If `pg_temp` comes first only because the schemas before it do not exist, and the
session has no temporary object yet, that is 0A000.

**Test.** `tests/sql/search_path.slt`.

**Cost.** Such a session says DISCARD TEMP at its end, and is not retired, even if it created nothing.

**Attacked.** An independent review compared with PostgreSQL 15, on a whole and a split tenant, tables, views, sequences, enums and SELECT INTO, with `pg_temp` at three
places in the path. One difference: a materialized view is made there, which PostgreSQL refuses.
