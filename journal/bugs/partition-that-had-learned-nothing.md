# One partition of a tenant never heard what the others had learned

**How it showed.** `a_query_that_finds_all_its_rows_locks_them_in_order_and_holds_up_nobody_else` failed under 5 of 151 sets of seeds: after
240 checkouts on a split tenant, the first that was anchored at another partition made one get 40001.

**Cause.** A leader read the tenant's stored predictions once, and again only before it stored news of its own. So a statement that was familiar
at one partition could stay new at another for good. There it took the serial lock and no update locks, while elsewhere it took update locks and
no serial lock, and neither kept the other out. A leader that had run it once also preferred that one run to all that was stored.
And of two leaders that stored at once, the second wiped out what the first had learned.

**Fix.** In a split tenant, a leader that meets an unfamiliar statement first reads what is stored, at most four times a second. Where it has
seen too little itself, it adds that to what it knows. The home stores predictions only over those that the leader has taken up, and otherwise the
leader tries again. News is still stored only after 1 to 16 s, and for that long two partitions can disagree
about a new kind of transaction.

**Test.** `what_one_partition_has_learned_holds_for_a_checkout_that_begins_at_another`,
`a_leader_that_has_run_a_statement_once_takes_up_what_another_knows_of_it`,
`a_partition_does_not_store_its_predictions_over_those_that_it_has_not_seen`.

**Cost.** Such a statement may wait for a round trip to the home, 100 ms at most, and again after the serial lock. Not measured. What is stored
keeps its shape; the request to store it also carries the former bytes.

**Attacked.** An independent review read the fix, and ran [one load](update-locks-of-a-scan-across-partitions.md) on a newly split tenant. It found nothing.
