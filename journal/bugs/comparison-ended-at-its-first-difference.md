# A comparison ended at its first difference

**Found by.** Reading.

**How it showed.** In the simulator, one replica was wrong in the first slice and another in the last. Only the first was accused, and its replacement was copied from the second. The majority then accused the only sound one.

**Cause.** A difference ended the pass, and each finding replaced the one before.

**Fix.** The pass goes on to the end, at the pace of an ordered one and also for an idle tenant, and each finding is kept until an ordered pass has not found it again (CHECKSUM-5).
It goes on as a pass that is not ordered, so a leader of an earlier release does not take its end for an acquittal. Two replicas that are wrong in the same slice leave no majority, and all are named.

**Test.** `no_repair_copies_a_replica_that_is_wrong_beyond_the_first_difference`, `an_ordered_pass_acquits_one_replica_while_another_still_differs`, `a_routine_pass_that_finds_a_difference_goes_to_its_end_though_its_tenant_is_idle`.

**Cost.** `fleet verify` takes its whole time when replicas differ too.
