# A retired password went on reading and writing

**How it showed.** A query of many transactions, sent before the retirement, went on to its end, and a COPY committed rows that were sent
afterwards.

**Cause.** The password was looked at only between two messages of a session's main loop.

**Fix.** It is looked at before every step, and four times a second while a step runs, which is then cancelled and its session ended.
So is a suspension, for a cell that learns of it only from the tenant's own (by reading; no test shows that case).

**Test.** `what_was_sent_or_begun_before_a_password_was_retired_stops_with_it`.
`a_suspension_stops_a_statement_that_came_through_another_cell` passes without this fix too, since both directories are up in it.

**Cost.** A timer for each step that waits; not measured. A statement that is running when its node hears of the retirement has up to a
quarter of a second more.
