# `fleet restore` left out a database that had just changed cells

**Found by.** An independent test of the operator's tools.

**How it showed.** The fleet was lost within two seconds of `db move --cell`. The restore succeeded without that database, and did not name it. Its URL and passwords were gone.

**Cause.** The former cell took it off its archived list as it left, and the new cell saves on a timer of its own.

**Fix.** The former cell lists it, and keeps its record, until it has seen it in the new cell's list. If the new cell answers and its list still lacks it after 20 s, the record goes.

**Test.** `a_database_that_changes_cells_is_in_some_archived_list_throughout`.

**Cost.** The former cell reads the new one's list a few times for each passage, and keeps the record some two seconds longer.

An independent test of the fix found that a database which came back before its new cell had listed it made its next move wait out the 20 s. That wait now ends (`a_database_that_keeps_changing_cells_waits_for_no_former_move`).

A former cell that went down in those seconds kept the database listed through a later drop. So this fix was [replaced](lists-took-absence-for-an-end.md).
