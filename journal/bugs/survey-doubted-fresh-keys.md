# A survey doubted ids that another partition had found fresh

**Found by.** The story `sudden_start`, once it had its twenty banks back.

**How it showed.** Under some schedules, the first inserts after a split crossed partitions. No answer was wrong.

**Cause.** A partition answered a survey with its last key, which could be a later id from the same streak.

**Fix.** FRESH-7: it answers with no more than its own ceiling for that streak.

**Test.** `inserts_that_arrive_during_a_survey_wait_for_it_and_keep_to_one_partition`.

**Cost.** None.
