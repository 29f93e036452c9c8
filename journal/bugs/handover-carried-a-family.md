# A handover stopped a database for as long as it took to carry a family

**How it showed.** A shop with 300,000 sales changed its region just before the handover. Reads of another table waited for seconds.

**Cause.** A parent that arrives in a shadow gathers all its entries. That had no bound and did not count in the batch's size, so it could happen under the fence, or in the transaction that went on to raise it. So could a row of 120 MiB.

**Fix.** What is gathered counts, and a round of more than two batches' bytes is never followed by the handover. Under the fence, catch-up gives up at a row of over 1 MiB or at more than a batch of entries, and is rolled back to a savepoint,
since a family that is half carried would never be gathered again (CATCH-UP-3). The next round carries it, with the fence down. Each step of gathering now goes on after the last, where it read through all the deletes before it. If families keep moving, [writers are throttled](split-never-ended.md).

**Test.** `a_large_family_is_carried_before_the_handover_and_not_in_it`, which also fails without the rollback.

**Cost.** A handover is given up more often. A client that moves a large family without pause has all writers wait for longer than carrying it takes. A family is still carried in one transaction.

**Attacked.** An independent review read the rollback and the cursor, and found no fault. On real processes it took 32 parents with up to 4,097 children and several indexes through six layouts while the parents kept moving, and killed the home's leader
in three of them. Every count, by key and by index, was right.
