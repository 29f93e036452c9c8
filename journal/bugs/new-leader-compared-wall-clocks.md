# A new leader of the directory let a late call in if its clock differed a little

**How it showed.** By reading, and then in the simulator. A resize was held up, a later one took effect, and the directory's leader was killed. With clocks 0.7 s apart, the late call undid the later one.
A late `DELETE` would drop the next database of its name in the same way. With the error the other way round, a call that was not late got 503.

**Cause.** Across terms, [the order of calls](late-call-overtakes.md) went by two wall clocks, and [only a large error](wrong-clock-lets-a-late-call-in.md) was corrected, by a node that had the cell's time.

**Fix.** No wall clock is read. A leader needs only to know how old a mark is *at least*, and has two ways to (`Terms` in `control/src/directory/precedence.rs`). Each page of the feed carries its sender's steady clock,
so a node that read one after the mark knows how long before that the mark was made. And whatever a term has committed is older than the first word from any later term, the leader's own included.
A call that may be older than the mark is refused with 503 and `Retry-After`. Marks are trimmed by the same bound, so no clock removes one early either.

**Test.** `a_late_call_is_refused_by_a_new_leader_however_the_clocks_differ_and_if_it_has_just_started` and `a_call_that_only_waited_for_an_election_is_not_taken_for_a_late_one`.

**Cost.** If the new leader has restarted since a subject's last change, or read no page after it, a call about that subject that waited for the election gets 503 once. The command sends it again.
A page has some twelve bytes more, which is a change of protocol. What is stored keeps its shape. Not measured.

**Attacked.** An independent review read this fix, and found no way for a leader to take a mark for older than it is. It tried no other case.
