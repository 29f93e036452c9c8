# Thousands of settings kept a gateway computing

**Found by.** An independent test under stress.

**How it showed.** A statement that named 6,000 settings answered its timeout 10 s late.

**Cause.** The gateway rebuilt every layer of settings for each name.

**Fix.** It rebuilds each layer for all names at once.

**Test.** `changes_that_are_taken_up_together_come_to_what_they_would_one_by_one` holds the result. No test measures the time.

**Cost.** None.
