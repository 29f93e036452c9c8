# A job queue stalled a split database

**Cause.** SKIP LOCKED asked every partition, three times, about each row that another worker held.

**Fix.** Rows are [claimed where they lie](../key-maps.md#skip-locked).

**Test.** `skip_locked_passes_held_rows_without_a_request_for_each`.
