# A large statement waited behind all of another database's, and past its timeout

**How it showed.** Twelve sessions of one database kept sending 40 MB across a link. Another's statement of 3 MB took seconds, with a timeout of 0.1 s.

**Cause.** Calls of over 2 MiB shared one paced lane, first in, first out, and a call that was queued could not be taken back.

**Fix.** In the lanes of large and huge calls, tenants take turns, a frame at a time. A request names the tenant on whose budget it was made, so that its reply takes turns too. Frames are still sent one after
another, since the receiver would otherwise hold many at once, uncharged. A gateway that is to stop a step takes its request back if that has yet to leave in full, and the receiver drops what it has of it.
The leader has then seen nothing, so the transaction can still return to a savepoint.

**Test.** `a_large_statement_neither_waits_for_all_of_a_neighbours_nor_past_its_timeout`, on real processes. `a_large_call_waits_for_only_one_of_another_tenants`, `a_request_that_is_taken_back_never_arrives_though_it_was_begun`.

**Cost.** A request has up to 11 more bytes, and looks up its budget's tenant. Not measured. There is one more kind of frame. A large statement or reply can still wait for one frame of each other tenant, and a reply that is on its way is not taken back.

**Attacked.** An independent review read the fix. Nothing relies on the order of two calls, which lanes could always change, and a cancel, rollback or unlock is small, and in another lane. The runs that
[counted writes](lone-write-heeded-no-timeout.md) included statements of 0.1 to 9 MB and `COPY`, stopped under savepoints, and none that was undone was applied. The test took the median of seven statements where the script
that it replaced took the worst in 20 s. It now takes that worst as well. The script itself passed three times, at 0.2 s or less.
