# An order that its caller had given up took effect later

**How it showed.** A node was paused, as a virtual machine may be, with a call in its socket. The caller was told to try again, did, and went on.
When the node woke, a `db drop` dropped the next database of that name, a revoked token worked again, a suspension ended, or a size went back.

**Cause.** A call is passed on up to three times: relayed to its database's cell, as an errand to another cell's contact, and to the directory's leader.
Each sender gives a silent link up and tries elsewhere, and each receiver acted on its copy however late. Nothing tied a copy to a caller that still waited.

**Fix.** Every order has an id, and names the call that is open at the node which took it (`control/src/orders.rs`). The directory asks that node
whether the call is still open, while it holds the order's locks and just before it commits. So an order has its place in the order of changes before
its caller is answered, or never. The commit records the id, so a repeat changes nothing. That is done in `Rows`, below all handlers, and
`Request::is_order` must list every kind of request. Numbers drawn ahead were tried on paper: they need a mark for every name ever dropped, refuse
one of two concurrent orders, and do not compare between cells.

A plain HTTP call that waits in the socket of the very node that takes it looks new. So a node that finds that it has stood still for a second confirms no
call that was open then or is read in the next second, nor one that was open while it was cut off. It answers 503 with `Retry-After`, and the command sends
the call again. What no node can know remains: a call that a proxy or the network holds back, or that waits through a pause which no clock of the node shows.

**Test.** `an_order_that_was_given_up_is_never_carried_out` and
`an_order_whose_answer_was_lost_is_not_carried_out_again_after_a_later_one` in the simulator, and `end_to_end/orders.rs` on real processes.
`an_order_that_waited_at_a_paused_node_does_not_bring_a_revoked_token_back` passed without the fix as first written, since a contact that wakes has no link by which to pass its copy on. It now pauses the node that gave the order too, and fails without.

**Cost.** Each order takes one more round trip under its locks, and one more row for up to ten minutes; not measured. The directory's leader must be able to reach
the node that took the call, in whichever cell. Changes are refused for a second at a node that has just woken. The directory has a new index, `ORDERS`,
and three messages are new or changed.

**Attacked.** An independent review read `authority.rs` and most handlers, and had fifteen kinds of HTTP call wait at a real node of either of two cells through pauses of 1.1 and 4 s. All got 503, and nothing that was
looked at had changed. With a node of each cell down, no order was refused. Cuts between cells were only read. Two things remain. A `DELETE` whose connection stays open drops the next database of that name after a
pause of 0.16 s; it does not if its caller hangs up. And in the simulator a node that was paused during a `fleet forget` bars the forgotten node when it wakes, though that has returned. Having it ask first
whether the call is open did not end that, and was left out. No loss from it was shown.

The first script for this bug assumes that a new database is placed in the far cell, which is not promised. With a `db move --cell` added, it passes.
