# Copies that no budget counted took a node past its memory

**Found by.** `make siege`.

**How it showed.** Nodes of 1,024 MiB took 1,074 for one wide row, 1,087 for many tenants' large values, and 1,140 for the idle listeners of forty databases.

**Cause.** A block that doubled was in memory twice while it was copied. A huge block that was freed stayed in memory for a second, since jemalloc purges those at once only without
its background thread. The notifications that wait for listeners were bounded for each database and
not for the node, and their copies on the way there were not charged to the transaction.

**Fix.** A huge block gives its old pages back as they are copied, and all as it is freed. All hubs together keep at most an eighth of the memory, and those that keep most
give way first. A transaction pays for its notifications.

**Test.** `a_huge_block_that_grows_keeps_its_bytes_and_is_never_there_twice`,
`the_listener_that_keeps_most_is_cut_off_when_a_node_has_too_much_for_all_together`, and six new attacks of the siege.

**Cost.** A block of 8 MiB or more always starts with fresh pages. That was not timed.
