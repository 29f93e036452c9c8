# A deep value in a deep call overflowed the stack

**Found by.** An independent test of limits.

**How it showed.** A function called itself 300 deep and there read a jsonpath of 990 parentheses. Both were within their limits, and two nodes ended.

**Cause.** Calls could take 7 MiB of a stack of 8. What recurses with no checkpoint, the parser of SQL too, had bounds that assumed a fresh stack.

**Fix.** A thread has 32 MiB, and a checkpoint still stops work at 7. So whatever begins at the deepest checkpoint has three times what its bound assumes. The 7 MiB count from the top of the thread's stack, and not from each interruptible call.

**Test.** `the_deepest_of_each_kind_can_be_read_in_the_deepest_call`.

**Cost.** Address space. Only what is touched takes memory.
