# A read-only token could empty the audit log, and a caller could hide its change

**Found by.** An independent test of the operator's tools.

**How it showed.** 72,000 HEAD requests pushed an operator's purge out of every node's log. A path with an escape in it was not found by the database's name, and of a body that was a JSON list nothing was recorded.

**Cause.** Every method but GET counted as a change, also if it was refused. The path was recorded as it was sent, and the body was read otherwise than its handler read it.

**Fix.** One function says what is a change, and refusals have files of their own. The path is decoded, a list is refused, and the fields are found in a body of any size or depth.

**Test.** `a_flood_fills_no_disk_and_hides_no_change`, `no_spelling_of_a_change_hides_it_from_the_audit_log`.

**Cost.** Refusals are not copied to other nodes.

**Attacked.** An independent test found that a byte that is not UTF-8 still hid all fields. Such a body is now refused (`a_body_that_the_audit_log_cannot_read_is_refused`).
