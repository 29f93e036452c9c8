# An import sent clients to rows that it had not compared

**Found by.** An independent test of the operator's tools.

**How it showed.** A table that was reloaded or rewritten at the source arrived doubled or stale, which was found only after the switch. A second
`--finish` skipped the last comparison, and succeeded.

**Cause.** The switch was recorded before the last comparison, which could not be repeated once clients had written. A schema was known only by its
dump.

**Fix.** Both sides are compared while the source is read-only, generated columns too, and the checksums commit with the phase `Switched`. Every later
`--finish` holds the source against those. A table that is not in the publication counts as a change of the schema.

**Test.** `no_client_is_sent_to_a_table_that_was_rewritten_meanwhile`, `a_write_at_the_source_after_the_switch_is_reported_by_every_finish`.

**Cost.** Nobody can write while the database is read once. Before, the pause did not grow with its size.
