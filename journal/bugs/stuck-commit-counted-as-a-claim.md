# `NOWAIT` took a commit that was stuck for a holder

**How it showed.** By reading: `NOWAIT` got 55P03 for the rows of a commit that had been answered, if that stayed undecided for over 10 s. So it did after half a second at a new leader that had found the commit prepared.

**Cause.** The wait for a [prepared holder](answered-commit-counted-as-a-claim.md) ended in "the lock is taken", and was reckoned from a time of preparing that a new leader lacks.

**Fix.** It is reckoned from the request, and after 10 s ends in 40001, as any other wait for such a commit does.

**Test.** `nowait_takes_no_stuck_commit_for_a_holder`. It asks at the leader that prepared, and at the next.

**Cost.** `NOWAIT` and the `pg_try_advisory` functions wait for 10 s behind a commit that is stuck, however long it has been so. Speed was not measured.

**Attacked.** An independent review only read this fix and its test, and found nothing.
