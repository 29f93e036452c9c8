# Transactions that begin with a header were predicted not to cross partitions

**Found by.** Review of [an earlier fix](answered-insert-is-run-again.md).

**How it showed.** `db explain` predicted next to none where three in four crossed, and the autopilot took such a cut to pay.

**Cause.** The model put a header with the rows that its transaction used later.

**Fix.** The figures that are reported, and that decide whether a cut pays, leave it where its transaction was. Schemes are still compared the old way: judged by the true figures, the search chose one under which 93% crossed.

**Test.** `a_header_that_names_no_owner_goes_where_it_is_made`, `ordinary_variations_of_a_schema_are_cut_near_the_best_and_as_predicted`.

**Cost.** The autopilot seldom splits such a database. It did while [headers moved](../headers-that-move.md).
