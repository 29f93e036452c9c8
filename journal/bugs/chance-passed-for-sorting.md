# Baskets that ascended by chance passed for sorted

A leader that had seen 16 transactions in a row read their rows in ascending order took the application to sort them, and dropped the serial lock. Baskets of two rows do that by chance once in 65,536,
so a shop with 1,000 checkouts a second would have let a crowd deadlock about every other minute, and one of them get 40001.

A change to logins shifted the simulator's schedules, and seed 21 of `a_read_queues_only_once_wherever_its_transaction_began` drew such a run. It was the only one of 1,152 seeds that failed.
The first guess was that a narrowed scope had let three holders in at once. Listing the baskets by the partition of their first row showed 16 that ascended, the last just before the crowd was let go.

It now takes 32. An application that does sort keeps the serial lock for 16 more transactions.

By reading, a leader of only the lowest keys sees baskets that ascend far more often than half of the time, and can still be misled. That costs a 40001, and never an answer.
