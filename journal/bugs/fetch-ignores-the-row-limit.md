# FETCH and SHOW ignored the row limit of an Execute message

**How it showed.** An Execute of `FETCH ALL` that asked for two rows got them all, and a second one got 55000.

**Cause.** The gateway runs those commands itself, and wrote their rows straight to the client.

**Fix.** Under a limit they run to their end, as in PostgreSQL, and their rows are held for the portal (`Session::run_and_hold`).

**Test.** The last story of `crates/server/cli/tests/protocol/portals`.

**Cost.** Such rows count towards the 512 MiB that a session's cursors may hold.

**Attacked.** An independent review sent seventeen exchanges to PostgreSQL 15 as well: exact and changing limits, a closed cursor, a commit, `ROLLBACK TO`, errors midway and 10 MB of rows. A `FETCH` that named the portal of a suspended `FETCH` had come to send rows without a description, which breaks the protocol. It is refused with 0A000 again, as the documents now say (`protocol::the_held_rows_of_a_fetch_are_not_sent_undescribed_by_another`).
