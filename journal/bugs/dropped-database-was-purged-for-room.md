# A database that was dropped by mistake was purged to make room

**Found by.** A reading of the journal and the known issues.

**How it showed.** A database that was hours old, and held more than was free on one of its nodes, was erased for good as soon as its customer created
or resized another. And a customer that brought its old ones back and dropped them again each day could keep one more quota's worth each day.

**Cause.** No creation was to be refused for dropped databases, so something had to be purged. Only young ones were, on the ground that the quota
bounded the rest, which an undrop undid.

**Fix.** None is purged within its day (DROP-3). A customer's creations, growth and rewinds are refused while its dropped databases exceed its quota,
and its undrops while the others exceed two. A creation avoids the nodes that they crowd, and is refused if too few are left. A database's age no
longer matters, so a rewind cannot reset it.

**Test.** `a_lack_of_room_refuses_the_newcomer_and_spares_the_dropped_database`,
`a_customer_whose_dropped_databases_exceed_its_quota_adds_nothing_and_loses_none`,
`a_loop_of_drops_and_creations_is_refused_in_the_end_and_purges_nothing`.

**Cost.** A loop of drops and creations can be refused, and must then purge. A customer's creation asks each cell one more question.
