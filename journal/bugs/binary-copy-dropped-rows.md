# A binary COPY dropped what followed its trailer

**Found by.** An independent test of drivers.

**How it showed.** Of two files that were sent one after the other, only the first was loaded, and the COPY succeeded.

**Cause.** The trailer was taken like the end marker of text, after which all is ignored.

**Fix.** Any byte after it gives 22P04, as in PostgreSQL.

**Test.** `binary_has_lengths_and_may_not_stop_within_a_row`.

**Cost.** None.
