# A carried transaction that reloaded a table asked its stand-in about each row

**Found by.** An independent test of a fix.

**How it showed.** After a move, `DELETE` and an `INSERT` of 20,000 rows took seconds.

**Cause.** Every insert was sent on, so that key maps and ceilings would hear of it. Only a floating index has those.

**Fix.** STAND-IN-3: within a range that it has wholly to itself, in an index that does not float, it does not ask.

**Test.** `a_carried_transaction_makes_no_request_for_each_row_that_it_changes_where_it_has_scanned`.

**Cost.** None.
