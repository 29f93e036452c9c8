# A copy had its original's moments

**Found by.** Reading, and then a test.

**How it showed.** A test bed was restored to a moment of its own life, from before its oldest backup. That gave the original's rows of that moment.

**Cause.** Only a branch's oldest backup showed since when the branch had existed. That comes some time after it began, and is later removed.

**Fix.** Each branch notes in its archive when it began. An earlier branch's archive serves no moment after that, unless the two archives show that the later one went on from its end.

**Test.** `a_copy_has_no_moment_of_its_original_from_after_it_began`.

**Cost.** A request when a node of a branched cluster starts, and one for each branch in a restore. A branch that an earlier release began is dated from the upgrade.
