# A false status made psycopg commit what it rolled back

**Found by.** An independent test.

**How it showed.** Behind PgBouncer, a Go and a Python service shared connections. After a leader's move psycopg was told that a transaction was open, sent no `BEGIN`, and its `rollback()` undid nothing.

**Cause.** To retire a connection of pgx, ReadyForQuery said that a transaction was open, since that pool then discards it. One ping marked a session as pgx's for good.

**Fix.** That way is gone, and the status is the block's own. At a node that stops, pgx's ping now fails, which its pool absorbs.

**Test.** `no_ping_of_pgx_fails_or_is_told_of_a_transaction_after_a_move`.

**Cost.** A pool of pgx no longer follows its leader before it renews its connections, unless the database says `--retire always`. Meanwhile its statements are forwarded, and the autopilot keeps the leader with it. Not measured.
