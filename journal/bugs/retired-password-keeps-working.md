# A retired password went on reading and writing

**How it showed.** A query of many transactions, sent before the retirement, went on to its end, and a COPY committed rows that were sent
afterwards.

**Cause.** The password was looked at only between two messages of a session's main loop.

**Fix.** It is looked at before every step, and four times a second while a step runs, which is then cancelled and its session ended.
So is a suspension, for a cell that learns of it only from the tenant's own.

**Test.** `what_was_sent_or_begun_before_a_password_was_retired_stops_with_it`.
`a_suspension_stops_a_statement_in_a_cell_whose_directory_is_down`. (With both directories up, the gateway's own mirror tells it.)

**Cost.** A timer for each step that waits; not measured. A statement that is running when its node hears of the retirement has up to a
quarter of a second more.

**Attacked.** An independent review read it, and added the story of a suspension in a cell whose directory is down, which fails without the
fix. A retired password through another cell takes the same path, and was only read.
