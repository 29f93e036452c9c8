# A long statement whose leader died got 57014, though nobody had cancelled it

**How it showed.** Only when the client's node was not the new leader. Clients retry 40001, and not 57014.

**Cause.** A statement that is sent again may compute for 500 ms. That limit was kept in the same field as a session's `statement_timeout`, and the
watchdog took it for one whenever no session's budget lay around the step's.

**Fix.** The two limits are separate fields. One cancels, and the other stops the work as too long, which becomes 40001.

**Test.** `only_a_clients_own_deadline_cancels_a_budget_that_has_no_caller`.

**Cost.** Eight bytes for each budget.

**Attacked.** An independent review only read the fix and reran its script, and found nothing.
