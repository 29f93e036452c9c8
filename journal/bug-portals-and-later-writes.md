# Portals saw later writes, and writes suffered for portals

**How it showed.** A portal that was bound, and first executed after a DELETE, showed no rows. A write took the advisory locks of rows that
a cursor had not fetched, or failed with their errors.

**Cause.** The leader heard of a portal only at its first Execute. And before a write it runs its portals to their ends, which it did with
all their effects and errors.

**Fix.** Before another statement goes to the leader, the gateway has it open the queries that are bound and not yet run. A portal that is
run ahead stops at a row that fails, or that would take or free an advisory lock, call `setval` or `set_config`, or signal a session. Only a
client that fetches so far gets the error, which for an effect is 0A000. `nextval` is still drawn ahead. A portal that reads no relation is
not run ahead.

**Test.** The story `tests/protocol/portals`.

**Cost.** A round trip for each portal that waits while another statement runs. Fetching a row with such an effect after a write is now
refused. `Work` has a new variant.
