# A session was retired though it had changed its role

**Found by.** An independent test of drivers.

**How it showed.** After a move, a session that had run SET ROLE after its first query was ended, and its successor lacked the role.

**Cause.** A query through a cursor, or one that also called `set_config`, did not count as the first.

**Fix.** Cursors and EXECUTE count, and so does a statement with `set_config` that reads or writes a table.

**Test.** The states of `pools.rs`.

**Cost.** Such sessions stay where they are.
