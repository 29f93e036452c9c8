# A call that was held up for a moment dropped the next database of its name

**How it showed.** A `DELETE` waited in a node's socket through a pause of under a second, behind a proxy that kept its connection open. Its caller gave up, dropped the database through
another node and made a new one. The node woke and dropped that. A late resize, suspension or retirement undid a later call in the same way.

**Cause.** [The first fix](abandoned-orders.md) refuses a call only after a stall of a second. Nothing compared a call with those that came after it.

**Fix.** A node asks the kernel when a request's bytes arrived (`TCP_INFO`), and says how long ago that was when it confirms the call. The directory keeps, for each subject, when the latest call that changed it arrived,
and refuses one that arrived earlier with 503 and `Retry-After` (ORDER-5, `directory/precedence.rs`). Only lengths of time pass between nodes. Two calls that merely race are not ordered if the loser
reached the directory within 20 ms, unless the winner created the database. A suspension is recorded at the root under an id, so the database's own directory first vouches for the call.

A call may also name its database's `id` in `If-Match`, and then gets 412 from any other of that name (ORDER-6). The command and the console always do.

**What has no fix.** Take a `DELETE /v1/databases/shop` that a proxy sends on only after a new `shop` exists. In another history, a caller who means the new one sends that request at that moment. Every node gets the same bytes at the same
times in both, so it acts alike, and in the second it must drop the database. Only the caller can tell them apart, by saying which it means. The same holds for a resize that a proxy holds back past a later one of the same database, with or without the id.

One limit is the kernel's. Arrivals are known to two ticks, at most 20 ms, and more bytes on the same connection make a call look as late as they are. Across a change of the directory's leader,
[only steady clocks count](new-leader-compared-wall-clocks.md).

**Test.** `a_call_that_was_held_up_undoes_no_call_that_arrived_later`, `a_call_that_names_its_databases_id_spares_the_next_of_that_name` and
`the_time_that_bytes_have_waited_is_known_though_nobody_had_accepted_their_connection`.

**Cost.** Of two calls that change one database at once, the earlier may get 503 if it is overtaken; the command sends it again. One more row in the directory for each subject, for up to twenty minutes. The command and the console make one more call
for each change to a database. Not measured.

**Attacked.** An independent review sent some 3,700 plain calls in sequence, on kept-alive connections and through a random node each, in one cell and in two with a round trip of 10 ms, and 2,300 resizes while the directory's nodes were killed
in turn, also with clocks an hour ahead. None got a 503. Calls that race do: of eight callers that kept resizing one database, 3% on loopback and half at 10 ms, where three of four simultaneous suspensions were refused too. Sixteen commands at once all succeeded.
It broke the fix with [a wrong clock and a change of leader](wrong-clock-lets-a-late-call-in.md). A later review only read [the change to steady clocks](new-leader-compared-wall-clocks.md).

**Looked at again.** Each way that is left refuses the second history too, and so a call that programs are told to make:
- Requiring `If-Match` breaks every plain `DELETE`.
- Requiring it only for a name that was used before breaks every program that drops and creates in a loop.
- A waiting time after a creation does that too, and a proxy can hold a call for longer.

Such a call destroys nothing at once. With `?purge=true` it gets 428, and without it `db undrop` brings the database back for a day (`a_delete_that_a_proxy_held_back_can_be_undone_and_a_purge_needs_the_id`).

**In the end** `If-Match` [became required](../safe-defaults.md) for a drop and a rewind.
