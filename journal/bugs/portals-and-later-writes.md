# Portals saw later writes, and writes suffered for portals

**How it showed.** A portal that was bound, and first executed after a DELETE, showed no rows. A write took the advisory locks of rows that
a cursor had not fetched, or failed with their errors.

**Cause.** The leader heard of a portal only at its first Execute. And before a write it runs its portals to their ends, which it did with
all their effects and errors.

**Fix.** Before another statement goes to the leader, the gateway has it open the queries that are bound and not yet run. A portal that is
run ahead keeps, for each output that has an effect and no subquery, the values that it needs, and computes it when the row is fetched. It
stops at a row that fails, or that elsewhere would take or free a session's advisory lock, call `setval` or `set_config`, or signal a session.
Only a client that fetches so far gets the error, which for an effect is 0A000. In those places `nextval` and a transaction's advisory locks
still come early. A portal that reads no relation is not run ahead.

**Test.** The story `tests/protocol/portals`.

**Cost.** A round trip for each portal that waits while another statement runs. Fetching a row with such an effect after a write is now
refused. `Work` has a new variant.

**Attacked.** An independent review ran about 1,500 random scripts of pipelines, savepoints, portals, cursors, COPY, temporary tables and
advisory locks, on whole and split databases beside PostgreSQL 15, and saw no wrong row. By reading, it found that a portal which fails to
open [silenced a COMMIT](portal-silences-a-commit.md), and that cursors which had worked were now refused: those with a lock in the
select list, and those with `WHERE pg_try_advisory_xact_lock(id)`. It mended these, and the early `nextval`s of a select list. A session's
lock in WHERE, and `setval` around a subquery, are still refused after a write.

A second review ran 23 cursors with effects across a write, and found that putting off the select list [broke
`currval`](currval-of-a-later-row.md). `set_config` is refused after a write in the select list too.
