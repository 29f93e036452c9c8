# Volatile calls were made too seldom, and a notification too often

**How it showed.** A comparison with PostgreSQL counted the calls of a function that writes.

**Causes and fixes.**
- Outputs were computed above the limit, so not for the rows that `OFFSET` skips. Volatile ones are now computed beneath it.
- `BETWEEN`, and `IN` over columns, kept their tested value in a slot. PostgreSQL copies the expression, and now so do we.
- `FOR UPDATE` read through its before-images, and so gave a row that its own function had changed. It now compares the row with its image.
  Asking only whether there is an image was the first idea, but an image outlasts an `EXCEPTION` block's rollback.
- A transaction that only notified left no record, so a gateway that lost its reply sent it again. It now draws an id, as in PostgreSQL, and so commits with a receipt.

**No bug.** `'ǅ' ILIKE 'ǆ'` is true on PostgreSQL too, in a UTF-8 locale. The report came from a server in the C locale, and under `COLLATE "C"` it is false on both.

**Tests.** `tests/sql/volatile.slt`, `tests/sql/patterns.slt`, and `a_notification_whose_reply_is_lost_is_heard_once`.

**Cost.** A lone `NOTIFY` takes a log entry.
