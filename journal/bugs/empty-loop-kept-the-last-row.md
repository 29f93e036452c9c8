# A loop over no rows kept its variable's last row

**Found by.** An independent test of functions and triggers.

**How it showed.** One customer's payment was stored for the next, who had none.

**Cause.** The variables were set only for a row.

**Fix.** They become NULL if there is none at all.

**Test.** `tests/sql/loops_and_records.slt`.

**Cost.** None.
