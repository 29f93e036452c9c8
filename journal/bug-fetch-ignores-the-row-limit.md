# FETCH and SHOW ignored the row limit of an Execute message

**How it showed.** An Execute of `FETCH ALL` that asked for two rows got them all, and a second one got 55000.

**Cause.** The gateway runs those commands itself, and wrote their rows straight to the client.

**Fix.** Under a limit they run to their end, as in PostgreSQL, and their rows are held for the portal (`Session::run_and_hold`).

**Test.** The last story of `crates/cli/tests/protocol/portals`.

**Cost.** Such rows count towards the 512 MiB that a session's cursors may hold.
