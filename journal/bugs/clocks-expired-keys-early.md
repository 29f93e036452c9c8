# Clocks that jumped expired idempotency keys within minutes

**How it showed.** The lead of a partition changed every half minute, each time to a node whose clock was two hours further ahead. After a quarter of an hour one key committed a second time, and `pg_xact_status` knew nothing of the first.

**Cause.** An outcome is dropped once 26 marks have come after it. A mark was added whenever the wall clock was an hour past the last, and every new leader looks after 30 s. So one jump added only one mark, but nothing limited the jumps.

**Fix.** A mark now also needs an hour in which the partition had a leader, by those leaders' steady clocks (`transaction/src/commit/expiry.rs`). That time is added up in a record, once the wall clock says that a mark is due. A leader looks after 30 s,
and then at doubling intervals up to ten minutes, so that short leaderships count too. A median of the nodes' clocks would still have failed when most were wrong.

**Test.** `clocks_that_jump_do_not_expire_an_idempotency_key`, and `outcomes_expire_after_a_day_of_service` for the other direction.

**Cost.** Outcomes are kept for longer than a day by a partition that is often asleep or changes its leader, since only time served counts. While a mark is due, each look is a small commit. One new stored record, under a new key, which earlier builds ignore. Speed was not measured.

**Attacked.** An independent review only read the fix: changes of leader, clocks that go back, sweeps that overlap, and marks from the earlier build. It found no way to count time twice.
