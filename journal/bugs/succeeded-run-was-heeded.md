# A node that woke beside its copy voted twice

**How it showed.** A node hung, and was started elsewhere from a copy. The first process woke, still led, and answered without a commit that the second had
made.

**Cause.** Runs had no order, so any change of run was taken for a restart, even a change back.

**Fix.** Runs are numbered, and peers refuse all but the highest (RUN-1 to RUN-3; rule 7 of [going-on-by-proof.md](../going-on-by-proof.md)). A witness's word
counts only from the run that the leader heeds.

**Test.** `model_of_a_copy_that_runs_beside_its_original`, `only_a_voter_that_has_seen_no_later_term_is_a_witness`.

**Cost.** A node flushes once before it speaks, and once for each restart of a peer. Envelopes are a byte longer, and a witness four.

**Attacked.** An independent review reran the case, and ran two processes of one node under load while any one or two of the four were frozen. No read was stale and no commit lost.
