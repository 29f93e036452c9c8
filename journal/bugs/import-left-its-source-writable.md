# An import left its source writable

**Found by.** An independent test.

**How it showed.** After `db import --finish`, the source confirmed the commits of an application that begins with `BEGIN READ WRITE`, as Go's lib/pq does. The new database lacked them.

**Cause.** The import only set a default.

**Fix.** Each table gets a trigger that refuses writes while that default is on, and an event trigger refuses DDL where the role may create one (`guards.rs`, [the options](../importing.md#keeping-the-source-read-only)).
A trigger waits for its table's writers, so all that they commit is imported. The last comparison now covers sequences and the schema too.

**Test.** `imports::guards`.

**Cost.** One more round trip for each table while nobody can write. The triggers and their schema stay at the source, and are in its dumps.
