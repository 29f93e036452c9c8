# A forgotten disk returned with other members, and later commits were lost

**How it showed.** Two replicas went on from a snapshot after `fleet forget`, and committed. The lost disks returned with a list of members that had a higher
index, and the two erased themselves.

**Cause.** Lists were ordered by index alone, and going on without a voter wrote no new one.

**Fix.** Lists are ordered by term first, and the first commit after a leap renews the list (P14). The holders of the earlier one give way.

**Test.** `model_of_a_forgotten_disk_that_returns_with_other_members`.

**Cost.** None that is known. No stored type changes.

**Attacked.** An independent review read the fix, reran the case, and saw the model fail without it. It held.
